import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, HashMismatchError } from "../../clients/typescript/dist/src/index.js";
import { addPost, listPosts } from "../../examples/apps/feed.mjs";
import { createTenantWithClient, edge, origin } from "./cluster.js";

const POST_COUNT = 20_000;
const getTime = (index) => new Date(1_800_000_000_000 + 1000 * index);
const listTexts = (last, count) => Array.from({ length: count }, (_, offset) => `pöst ${last - offset}`);

const { client, token } = await createTenantWithClient();
await Promise.all(Array.from({ length: 500 }, async (_, first) => {
  for (let index = first; index < POST_COUNT; index += 500) await addPost(client, `pöst ${index}`, getTime(index));
}));

for (const [name, endpoint] of [["a gateway", origin], ["an edge process", `http://${edge.api_address}`]]) {
  test(`the latest 20 of 20,000 posts take one request to ${name}`, async () => {
    let requestCount = 0;
    const reader = new Client({ endpoints: [endpoint], token, onRetry: () => requestCount--, fetch: (...parameters) => (requestCount++, fetch(...parameters)) });
    const { posts, cursor } = await listPosts(reader);
    assert.deepEqual([posts, requestCount], [listTexts(POST_COUNT - 1, 20), 1]);
    assert.deepEqual(await listPosts(reader, { cursor, since: getTime(POST_COUNT - 25) }), { posts: listTexts(POST_COUNT - 21, 5), cursor: null });
  });
}

test("a value that changes on its way is refused", async () => {
  const fetchDamaged = async (...parameters) => {
    const response = await fetch(...parameters);
    return new Response((await response.text()).replace('"value":"c', '"value":"d'), response);
  };
  const reader = new Client({ endpoints: [origin], token, retryTimeoutMs: 0, fetch: fetchDamaged });
  await assert.rejects(listPosts(reader), (error) => [error, error.cause].some((candidate) => candidate instanceof HashMismatchError));
});
