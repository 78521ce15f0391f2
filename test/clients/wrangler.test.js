import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";

import { accountId, adminToken, baseURL, createTenant, getNative, signalNode, splitTenant, waitForHealth } from "./cluster.js";

const directory = mkdtempSync(join(tmpdir(), "certkv-wrangler-"));
after(() => rmSync(directory, { recursive: true }));

function spawnWrangler(token, ...parameters) {
  // Nothing is inherited, so that no proxy setting or real credential can take effect.
  const env = {
    HOME: directory, NODE_OPTIONS: `--import=${import.meta.resolve("./loopback.js")}`, CI: "true", NO_COLOR: "1", DO_NOT_TRACK: "1",
    CLOUDFLARE_API_BASE_URL: baseURL, CLOUDFLARE_API_TOKEN: token, CLOUDFLARE_ACCOUNT_ID: accountId,
    WRANGLER_SEND_METRICS: "false", WRANGLER_SEND_ERROR_REPORTS: "false", WRANGLER_HIDE_BANNER: "true",
  };
  const script = join(import.meta.dirname, "node_modules/wrangler/bin/wrangler.js");
  return spawnSync(process.execPath, [script, "kv", ...parameters], { cwd: directory, env, maxBuffer: 64 << 20, timeout: 120_000 });
}

const spawnForTenant = (tenant, ...parameters) => spawnWrangler(tenant.token, ...parameters, "--remote", "--namespace-id", tenant.name);

function requireSuccess({ status, stdout, stderr }) {
  assert.equal(status, 0, String(stderr));
  return stdout;
}

const runWrangler = (tenant, ...parameters) => requireSuccess(spawnForTenant(tenant, ...parameters));
const listKeys = (tenant, ...parameters) => JSON.parse(runWrangler(tenant, "key", "list", ...parameters));

function writeFile(content) {
  const path = join(directory, randomBytes(8).toString("hex"));
  writeFileSync(path, Buffer.isBuffer(content) ? content : JSON.stringify(content));
  return path;
}

test("a value of 25 MiB with metadata and expiry survives a round trip", async () => {
  const tenant = await createTenant();
  const [key, value] = ["a//b c+d%25?e#é", randomBytes(25 << 20)];
  runWrangler(tenant, "key", "put", key, "--path", writeFile(value), "--metadata", '{"count": 3}', "--ttl", "3600");
  assert.ok(runWrangler(tenant, "key", "get", key).equals(value));
  const native = await getNative(tenant, key);
  assert.ok(value.equals(await native.bytes()));
  assert.deepEqual(listKeys(tenant, "--prefix", "a//b c+"), [{ name: key, metadata: { count: 3 }, expiration: Number(native.headers.get("X-Expires-At")) }]);
  runWrangler(tenant, "key", "delete", key);
  assert.equal((await getNative(tenant, key)).status, 404);
});

test("bulk put, list, get and delete span several batches and pages", async () => {
  const tenant = await createTenant();
  const keys = Array.from({ length: 2500 }, (_, index) => `key-${String(index).padStart(4, "0")}`);
  runWrangler(tenant, "bulk", "put", writeFile(keys.map((key) => ({ key, value: `value of ${key}` }))));
  assert.deepEqual(listKeys(tenant).map(({ name }) => name), keys);
  assert.match(String(runWrangler(tenant, "bulk", "get", writeFile([keys[2499]]))), /"key-2499": "value of key-2499"/);
  runWrangler(tenant, "bulk", "delete", writeFile(keys.slice(1)), "--force");
  assert.deepEqual(listKeys(tenant), [{ name: keys[0] }]);
});

test("the admin token creates, lists and deletes a namespace", () => {
  const listIds = () => JSON.parse(requireSuccess(spawnWrangler(adminToken, "namespace", "list"))).map(({ id }) => id);
  requireSuccess(spawnWrangler(adminToken, "namespace", "create", "WRANGLER_KV"));
  assert.ok(listIds().includes("WRANGLER_KV"));
  assert.match(String(spawnWrangler(adminToken, "namespace", "create", "WRANGLER_KV").stderr), /already exists/);
  requireSuccess(spawnWrangler(adminToken, "namespace", "delete", "--namespace-id", "WRANGLER_KV"));
  assert.ok(!listIds().includes("WRANGLER_KV"));
});

test("CLIENT-02: deleting the key .. with the admin token leaves the namespace intact", async () => {
  const tenant = await createTenant();
  runWrangler(tenant, "key", "put", "kept", "value");
  const { status, stderr } = spawnForTenant({ name: tenant.name, token: adminToken }, "key", "delete", "..");
  assert.notEqual(status, 0);
  assert.match(String(stderr), /code: 7003/);
  assert.deepEqual(listKeys(tenant), [{ name: "kept" }]);
});

test("CLIENT-03: a bulk put fails if one of its two index groups is unavailable", async (context) => {
  const tenant = await createTenant();
  const { lower, upper } = await splitTenant(tenant, "m");
  // Pausing upper's own voters first takes its majority and leaves that of lower.
  const paused = upper.voters.toSorted((a, b) => lower.voters.includes(a) - lower.voters.includes(b)).slice(0, Math.ceil(upper.voters.length / 2));
  for (const name of paused) signalNode(name, "SIGSTOP");
  context.after(() => {
    for (const name of paused) signalNode(name, "SIGCONT");
    return waitForHealth();
  });
  const { status, stderr } = spawnForTenant(tenant, "bulk", "put", writeFile([{ key: "a", value: "1" }, { key: "z", value: "2" }]));
  assert.notEqual(status, 0);
  assert.match(String(stderr), /1 of 2 writes took effect/);
  assert.equal(await (await getNative(tenant, "a")).text(), "1");
});

test("a key with parent segments reaches no other route or namespace", async () => {
  const [tenant, other] = [await createTenant(), await createTenant()];
  const [asAdmin, key] = [{ name: tenant.name, token: adminToken }, `../../${other.name}`];
  runWrangler(asAdmin, "key", "put", key, "value");
  assert.equal(await (await getNative(tenant, key)).text(), "value");
  runWrangler(asAdmin, "key", "delete", key);
  assert.notEqual(spawnForTenant(asAdmin, "key", "delete", "..").status, 0);
  assert.deepEqual([(await getNative(tenant, key)).status, (await getNative(other, key)).status], [404, 404]);
});
