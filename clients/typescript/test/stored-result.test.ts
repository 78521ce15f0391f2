import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, OutcomeUnknownError } from "../src/index.js";

test("only a stored absence resolves an unknown outcome", async () => {
  const putAfterTimeout = (headers: Record<string, string>) => {
    const responses = [new Response(null, { status: 504 }), new Response(null, { status: 404, headers: { "X-Certkv-Error": "hash_unknown", ...headers } })];
    return new Client({ endpoints: "http://a.invalid", token: "secret", fetch: async () => responses.shift()! }).putByHash("key", "00");
  };
  assert.equal(await putAfterTimeout({ "X-Result-Stored": "1" }), null);
  await assert.rejects(putAfterTimeout({}), OutcomeUnknownError);
});
