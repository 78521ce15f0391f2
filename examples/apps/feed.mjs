// Keys sort by time, so the latest posts are the last keys. A page of them takes one request.
const buildKey = (time, id = "") => `post/${time.toISOString()}/${id}`;

export const addPost = (client, text, time = new Date()) => client.put(buildKey(time, crypto.randomUUID()), text);

/** Returns 20 posts of up to 32 KiB, newest first. Pass the cursor for the next ones, and `since` to omit older ones. */
export async function listPosts(client, { cursor, since } = {}) {
  const page = await client.listPage({ prefix: "post/", start: since && buildKey(since), reverse: true, values: true, pageSize: 20, cursor });
  return { posts: page.keys.map(({ value }) => new TextDecoder().decode(value)), cursor: page.cursor };
}
