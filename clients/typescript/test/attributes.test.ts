import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../src/index.js";

test("a content type with an unpaired surrogate is refused", async () => {
  const client = new Client({ endpoints: "http://a.invalid", token: "secret", fetch: async () => Response.json({}, { headers: { "X-Certkv": "1" } }) });
  const options = { contentType: "text/\ud800" };
  await assert.rejects(client.put("key", "value", options), /unpaired surrogate/);
  await assert.rejects(client.copy("source", "key", options), /unpaired surrogate/);
  await client.put("key", "value", { contentType: "text/\u{1f642}" });
});
