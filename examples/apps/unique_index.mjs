// A user and the index entry of its email address exist together, or not at all.
// Needs: certkv tenant set NAME --atomic-writes

/** Returns false if the id or the address is taken. */
export async function registerUser(client, id, email) {
  return tryWrite(client, {
    checks: [{ key: `user/${id}`, version: null }, { key: `email/${email}`, version: null }],
    puts: [{ key: `user/${id}`, value: JSON.stringify({ email }) }, { key: `email/${email}`, value: id }],
  });
}

/** Returns false if the address is taken, or the user has changed meanwhile. */
export async function changeEmail(client, id, email) {
  const entry = await client.get(`user/${id}`);
  const user = JSON.parse(new TextDecoder().decode(entry.value));
  return user.email === email || tryWrite(client, {
    checks: [{ key: entry.key, version: entry.version }, { key: `email/${email}`, version: null }],
    puts: [{ key: entry.key, value: JSON.stringify({ ...user, email }) }, { key: `email/${email}`, value: id }],
    deletes: [`email/${user.email}`],
  });
}

async function tryWrite(client, write) {
  return client.writeAtomically(write).then(() => true, (error) => (error.status === 412 ? false : Promise.reject(error)));
}
