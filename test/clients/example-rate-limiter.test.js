import assert from "node:assert/strict";
import { test } from "node:test";

import { admitRequest } from "../../examples/apps/rate_limiter.mjs";
import { createTenantWithClient, waitUntil } from "./cluster.js";

const { client } = await createTenantWithClient();

test("concurrent requests get exactly the limit", async () => {
  const results = await Promise.all(Array.from({ length: 300 }, () => admitRequest(client, "busy", 100, 3600)));
  assert.equal(results.filter(Boolean).length, 100);
  assert.equal(await client.getText("rate/busy"), "300");
});

test("refused requests do not extend the window", async () => {
  assert.ok(await admitRequest(client, "steady", 1, 1));
  await waitUntil("the next window starts", () => admitRequest(client, "steady", 1, 1));
});

test("a count above 2^53 is exact, and an overflow is refused", async () => {
  assert.equal((await client.increment("large", 2n ** 63n - 1n)).value, 2n ** 63n - 1n);
  await assert.rejects(client.increment("large"), { status: 409, code: "value_overflow" });
  await assert.rejects(client.increment("large", 0.5), TypeError);
});
