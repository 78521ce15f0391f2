import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import Cloudflare from "cloudflare";

import { accountId, adminToken, baseURL, createTenant, getNative, splitTenant, waitUntil } from "./cluster.js";

const account = { account_id: accountId };

function connect(apiToken) {
  const client = new Cloudflare({ baseURL, apiToken, maxRetries: 0 });
  assert.equal(client.baseURL, baseURL);
  return client.kv.namespaces;
}

async function createNamespace() {
  const tenant = await createTenant();
  return { tenant, api: connect(tenant.token), scope: { ...account, namespace_id: tenant.name } };
}

test("values, metadata and expiry survive a round trip", async () => {
  const { tenant, api, scope } = await createNamespace();
  const [key, value, expiration] = ["a/b c+d%?#é", randomBytes(300_000), Math.floor(Date.now() / 1000) + 3600];
  await api.values.update(key, { ...scope, value: new File([value], "value"), metadata: JSON.stringify({ count: 3 }), expiration });
  const response = await api.values.get(key, scope);
  assert.equal(response.headers.get("expiration"), String(expiration));
  assert.ok(value.equals(await response.bytes()));
  assert.ok(value.equals(await (await getNative(tenant, key)).bytes()));
  assert.deepEqual(await api.metadata.get(key, scope), { count: 3 });
  await api.values.delete(key, scope);
  await assert.rejects(api.values.get(key, scope), Cloudflare.NotFoundError);
});

test("a metadata object is rebuilt from its flattened fields", async () => {
  const { api, scope } = await createNamespace();
  await api.values.update("key", { ...scope, value: "value", metadata: { a: 1, b: { c: "x" }, d: ["y", "z"] } });
  assert.deepEqual(await api.metadata.get("key", scope), { a: "1", b: { c: "x" }, d: ["y", "z"] });
});

test("BUG-25: an empty value with metadata is not absent", async () => {
  const { tenant, api, scope } = await createNamespace();
  await api.values.update("single", { ...scope, value: "", metadata: '{"a":1}' });
  await api.bulkUpdate(tenant.name, { ...account, body: [{ key: "bulk", value: "", metadata: { a: 1 } }] });
  for (const key of ["single", "bulk"]) assert.equal(await (await api.values.get(key, scope)).text(), "");
  const keys = ["single", "bulk", "absent"];
  assert.deepEqual((await api.bulkGet(tenant.name, { ...account, keys })).values, { single: "", bulk: "", absent: null });
  const expected = { value: "", metadata: { a: 1 } };
  assert.deepEqual((await api.bulkGet(tenant.name, { ...account, keys, withMetadata: true })).values, { single: expected, bulk: expected, absent: null });
});

test("CLIENT-01: pagination continues past deleted and expired keys in two index groups", async () => {
  const { tenant, api } = await createNamespace();
  await splitTenant(tenant, "m-2500");
  const between = Array.from({ length: 5000 }, (_, index) => `m-${String(index).padStart(4, "0")}`);
  const pairs = between.map((key, index) => ({ key, value: "x", expiration_ttl: index % 2 ? 1 : undefined }));
  await api.bulkUpdate(tenant.name, { ...account, body: [{ key: "a", value: "x" }, ...pairs, { key: "z", value: "x" }] });
  await api.bulkDelete(tenant.name, { ...account, body: between.filter((_, index) => index % 2 === 0) });
  await waitUntil("the keys have expired", async () => (await api.keys.list(tenant.name, { ...account, prefix: "m-" })).result.length === 0);
  for (const limit of [1, 10]) {
    assert.deepEqual(await Array.fromAsync(api.keys.list(tenant.name, { ...account, limit }), ({ name }) => name), ["a", "z"]);
  }
});

test("the admin token manages namespaces, and a tenant's token reaches only its own", async () => {
  const { tenant, api, scope } = await createNamespace();
  const admin = connect(adminToken);
  const listIds = (client) => Array.fromAsync(client.list({ ...account, per_page: 2 }), ({ id }) => id);
  const { id } = await admin.create({ ...account, title: "sdk-namespace" });
  assert.equal((await admin.get(id, account)).title, "sdk-namespace");
  assert.deepEqual((await listIds(admin)).filter((listed) => [id, tenant.name].includes(listed)), [tenant.name, id]);
  assert.deepEqual(await listIds(api), [tenant.name]);
  await assert.rejects(api.values.get("key", { ...scope, namespace_id: id }), Cloudflare.PermissionDeniedError);
  await assert.rejects(api.delete(tenant.name, account), Cloudflare.PermissionDeniedError);
  await admin.delete(id, account);
  await assert.rejects(admin.get(id, account), Cloudflare.NotFoundError);
});

test("a key with parent segments reaches no other route or namespace", async () => {
  const [{ tenant, scope }, other, api] = [await createNamespace(), await createTenant(), connect(adminToken)];
  for (const key of [`../../${other.name}`, `../../${other.name}/values/key`, `${"../".repeat(9)}v1/keys?all=true`, "../bulk"]) {
    await api.values.update(key, { ...scope, value: "value" });
    assert.equal(await (await getNative(tenant, key)).text(), "value");
    await api.values.delete(key, scope);
  }
  await assert.rejects(async () => api.values.delete("..", scope));
  assert.deepEqual([(await getNative(tenant, "key")).status, (await getNative(other, "key")).status], [404, 404]);
});
