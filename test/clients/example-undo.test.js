import assert from "node:assert/strict";
import { test } from "node:test";

import { revertPages, undoLastEdit } from "../../examples/apps/undo.mjs";
import { createTenantWithClient } from "./cluster.js";

/** Returns a time after every earlier write. Its read makes every later write follow it. */
async function takeTime(client) {
  const asOf = new Date(Date.now() + 50);
  await client.listPage({ asOf });
  return asOf;
}

const listContents = async (client, options) => (await Array.fromAsync(client.list(options))).map(({ version: _version, ...content }) => content);

test("an edit and a delete of a page are undone", async () => {
  const { client } = await createTenantWithClient({ history: "24h" });
  assert.equal(await undoLastEdit(client, "pages/home"), false);
  await client.put("pages/home", "first");
  for (const edit of [() => client.put("pages/home", "vandalized"), () => client.delete("pages/home")]) {
    await takeTime(client);
    await edit();
    assert.equal(await undoLastEdit(client, "pages/home"), true);
    assert.equal(await client.getText("pages/home"), "first");
  }
  assert.deepEqual((await Array.fromAsync(client.listVersions("pages/home"))).map((version) => version.isDeleted), [false, true, false, false, false]);
});

test("the pages that a script has deleted, replaced and added are reverted, and later writes elsewhere stay", async () => {
  const { client } = await createTenantWithClient({ history: "24h" });
  // UTF-16 orders the last two keys differently from the server.
  const keys = [...Array(1100).keys(), "\uffff", "\u{10000}"].map((name) => `pages/${name}`);
  await Promise.all(keys.map((key) => client.put(key, key, { metadata: { key }, ttlSeconds: 3600 })));
  const [asOf, expected] = [await takeTime(client), await listContents(client)];
  await client.deletePrefix("pages/1");
  await Promise.all([client.delete("pages/\uffff"), client.put("pages/2", "replaced"), client.put("pages/added", "added"), client.put("orders/1", "kept")]);
  assert.equal(await client.getText("pages/2", { asOf }), "pages/2");
  assert.deepEqual(await client.revert("pages/", asOf, { dryRun: true }), { restoredCount: 213, deletedCount: 1, conflictCount: 0 });
  assert.equal(await revertPages(client, asOf), "213 restored, 1 deleted, 0 edited meanwhile");
  assert.deepEqual(await listContents(client, { prefix: "pages/" }), expected);
  assert.equal(await client.getText("orders/1"), "kept");
  await assert.rejects(revertPages(client, new Date(0)), { code: "history_unavailable" });
});
