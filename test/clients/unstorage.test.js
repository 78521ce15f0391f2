import assert from "node:assert/strict";
import { test } from "node:test";

import { createStorage } from "unstorage";
import createDriver from "unstorage/drivers/cloudflare-kv-http";

import { accountId, createTenant, getNative, origin } from "./cluster.js";

for (const tokenOption of ["apiToken", "userServiceKey"]) {
  test(`unstorage sets, gets, lists and clears items with ${tokenOption}`, async () => {
    const tenant = await createTenant();
    const storage = createStorage({ driver: createDriver({ apiURL: origin, accountId, namespaceId: tenant.name, [tokenOption]: tenant.token }) });
    assert.equal(await storage.hasItem("user:1"), false);
    assert.equal(await storage.getItem("user:1"), null);
    await storage.setItem("user:1", { name: "Zoë", scores: [1, 2] });
    await storage.setItem("user:2", "text", { ttl: 600 });
    await storage.setItem("other", 7);
    assert.equal(await storage.hasItem("user:1"), true);
    assert.deepEqual(await storage.getItem("user:1"), { name: "Zoë", scores: [1, 2] });
    assert.ok((await getNative(tenant, "user:2")).headers.has("X-Expires-At"));
    assert.deepEqual(await storage.getKeys("user"), ["user:1", "user:2"]);
    await storage.removeItem("user:1");
    assert.deepEqual(await storage.getKeys(), ["other", "user:2"]);
    await storage.clear();
    assert.deepEqual(await storage.getKeys(), []);
  });
}
