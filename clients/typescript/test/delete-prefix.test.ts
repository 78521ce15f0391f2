import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../src/index.js";

test("the deletion of a prefix fits the rate limit", async () => {
  for (const [requestsPerSecond, expected] of [[0, [600]], [25, [250, 250, 100]]] as const) {
    const chunkSizes: number[] = [];
    const fetchMock = async (input: RequestInfo | URL, init?: RequestInit) => {
      if (init?.method === "POST") {
        chunkSizes.push(((await new Request(input, init).json()) as { delete: unknown[] }).delete.length);
      }
      const content = { keys: Array(600).fill({ key: "key" }), requests_per_second: requestsPerSecond, deleted_count: chunkSizes.at(-1) };
      return Response.json(content, { headers: { "X-Certkv": "1" } });
    };
    assert.equal(await new Client({ endpoints: "http://a.invalid", token: "secret", fetch: fetchMock }).deletePrefix("key"), 600);
    assert.deepEqual(chunkSizes, expected);
  }
});
