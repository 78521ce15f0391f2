/** Reports whether the caller may proceed. The first request of a window creates its counter, which expires with it. */
export async function admitRequest(client, callerId, limit, windowSeconds) {
  const { value } = await client.increment(`rate/${callerId}`, 1, { ttlSeconds: windowSeconds });
  return value <= limit;
}
