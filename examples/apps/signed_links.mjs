// The server decides who may use a key. The bytes then travel between the browser and the gateway.
// Needs: certkv tenant set NAME --allowed-origins https://app.example.com

/** Runs on the server, and returns a URL for one key. */
export async function createLink(client, gatewayUrl, key, operation) {
  const { token } = await client.createScopedToken({ key, operations: [operation], ttlSeconds: 600, maxBytes: 5 << 20 });
  return `${gatewayUrl}/v1/key?${new URLSearchParams({ key, access_token: token })}`;
}

/** Runs in the browser, with a link for "write". A link for "read" also works in <img src> and <a href>. */
export async function uploadFile(link, file) {
  const response = await fetch(link, { method: "PUT", body: file });
  if (!response.ok) throw new Error((await response.json()).error.message);
  return response.headers.get("ETag");
}
