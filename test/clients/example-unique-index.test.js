import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { changeEmail, registerUser } from "../../examples/apps/unique_index.mjs";
import { createTenantWithClient } from "./cluster.js";

const { client } = await createTenantWithClient({ has_atomic_writes: true });
const runConcurrently = (count, run) => Promise.all(Array.from({ length: count }, (_, index) => run(index)));

test("every address has one user, and every user one address", async () => {
  const registrations = await runConcurrently(800, (index) => registerUser(client, `${index}`, `${index % 200}@example.test`));
  const ids = [...registrations.keys()].filter((index) => registrations[index]).map(String);
  assert.equal(ids.length, 200);
  const changes = await runConcurrently(200, (index) => changeEmail(client, ids[index % 100], `new-${index % 30}@example.test`));
  assert.ok(changes.includes(true) && changes.includes(false));

  const entries = (await client.listPage({ prefix: "email/" })).keys;
  assert.deepEqual([entries.length, (await client.listPage({ prefix: "user/" })).keys.length], [200, 200]);
  await Promise.all(entries.map(async ({ key }) => {
    assert.equal(`email/${JSON.parse(await client.getText(`user/${await client.getText(key)}`)).email}`, key);
  }));
});

test("an atomic write takes bytes, and names its failed checks", async () => {
  const value = new Uint8Array(randomBytes(1 << 20));
  const write = { checks: [{ key: "other", version: null }, { key: "bytes", version: null }], puts: [{ key: "bytes", value, metadata: [1] }] };
  const { version } = await client.writeAtomically(write);
  const entry = await client.get("bytes");
  assert.deepEqual([entry.value, entry.version, entry.metadata], [value, version, [1]]);
  await assert.rejects(client.writeAtomically(write), { name: "PreconditionFailedError", failedChecks: [{ key: "bytes", version: null }] });
});
