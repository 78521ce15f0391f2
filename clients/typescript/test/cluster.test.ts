import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes, randomUUID } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setImmediate as yieldToEventLoop, setTimeout as sleepFor } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { loadJavaScriptFactory, loadNativeFactory, loadWasmFactory } from "../src/hash.js";
import { Client, NotModifiedError, Pool, PreconditionFailedError } from "../src/index.js";
import type { ListOptions } from "../src/index.js";

const BINARY_PATH = fileURLToPath(new URL("../../../../bin/certkv", import.meta.url));
/** Sizes around BLAKE3's block, its chunk, batches of chunks and the client's alignment, up to the limit of a value. */
const BOUNDARY_SIZES = [1, 64, 128, 1024, 2048, 3072, 4096, 8192, 16_384, 65_536, 131_072, 4 * 2 ** 20]
  .flatMap((size) => [size - 1, size, size + 1])
  .concat(25 * 2 ** 20 - 1, 25 * 2 ** 20);

let cluster: { gateways: string[]; admin_token: string };
let ownedDirectory: string | undefined;

// CERTKV_CLUSTER_FILE names the cluster.json of a running cluster. Without it, the tests start their own.
before(() => {
  let clusterFile = process.env.CERTKV_CLUSTER_FILE;
  if (!clusterFile) {
    ownedDirectory = mkdtempSync(join(tmpdir(), "certkv-typescript-"));
    const flags = ["--detach", "--domains=3", "--control-nodes=3", "--storage-nodes=3", `--port=${process.env.CERTKV_TEST_PORT ?? 13000}`];
    execFileSync(BINARY_PATH, ["cluster", "up", "--dir", ownedDirectory, ...flags]);
    clusterFile = join(ownedDirectory, "cluster.json");
  }
  cluster = JSON.parse(readFileSync(clusterFile, "utf8"));
});

after(() => {
  if (ownedDirectory) {
    execFileSync(BINARY_PATH, ["cluster", "down", "--dir", ownedDirectory]);
    rmSync(ownedDirectory, { recursive: true });
  }
});

async function createTenantClient(fetchOverride: typeof fetch = fetch): Promise<Client> {
  const response = await fetch(`${cluster.gateways[0]}/v1/admin/tenants`, {
    method: "POST",
    headers: { Authorization: `Bearer ${cluster.admin_token}` },
    body: JSON.stringify({ name: `typescript-${randomUUID().slice(0, 8)}` }),
  });
  assert.equal(response.status, 201);
  return new Client({ endpoints: cluster.gateways, token: (await response.json()).token, fetch: fetchOverride });
}

async function collectKeys(client: Client, options: ListOptions): Promise<string[]> {
  const keys: string[] = [];
  for await (const { key } of client.list(options)) {
    keys.push(key);
  }
  return keys;
}

test("concurrent calls share batches and keep their own results", async () => {
  let batchCount = 0;
  const client = await createTenantClient(async (input, init) => {
    const response = await fetch(input, init);
    // Every other response to a batch ends inside a frame.
    const isTruncated = String(input).endsWith("/v1/batch") && batchCount++ % 2 === 0;
    return isTruncated ? new Response((await response.arrayBuffer()).slice(0, -3)) : response;
  });
  const values = Array.from({ length: 300 }, (_, index) => new Uint8Array(randomBytes(index % 50 === 49 ? 40_000 : index)));
  const keys = values.map((_, index) => `ж/../${index}`);
  const results = await Promise.all(values.map((value, index) => client.put(keys[index]!, value, { ifAbsent: true, metadata: { index } })));
  const entries = await client.getMany([...keys, "absent"]);
  assert.equal(entries.pop(), null);
  const expected = values.map((value, index) => [value, results[index]?.version, { index }]);
  assert.deepEqual(entries.map((entry) => [entry?.value, entry?.version, entry?.metadata]), expected);
  await Promise.all(keys.map((key) => assert.rejects(client.put(key, "", { ifAbsent: true }), PreconditionFailedError)));
  await Promise.all(keys.map((key) => client.delete(key)));
  assert.deepEqual(new Set(await Promise.all(keys.map((key) => client.head(key)))), new Set([null]));
  assert.ok(batchCount > 0);
});

test("keys are copied, renewed, grouped and deleted by prefix", async () => {
  const client = await createTenantClient();
  const { hash } = await client.put("source", "value", { metadata: [1] });
  await client.copy("source", "a/copy");
  await client.putByHash("a/hash", hash);
  assert.equal(await (await createTenantClient()).putByHash("a", hash), null);
  assert.equal(await client.renewExpiry("absent", { ttlSeconds: 60 }), null);
  const renewed = await client.renewExpiry("a/copy", { ttlSeconds: 60 });
  const head = await client.head("a/copy");
  assert.ok(renewed?.expiresAt);
  assert.deepEqual([head?.metadata, head?.expiresAt, await client.getText("a/hash")], [[1], renewed.expiresAt, "value"]);
  assert.deepEqual((await client.listPage({ delimiter: "/" })).prefixes, ["a/"]);
  await assert.rejects(client.deletePrefix(""), TypeError);
  assert.equal(await client.deletePrefix("a/"), 2);
  assert.deepEqual(await collectKeys(client, {}), ["source"]);
});

test("a content type that is not ASCII round-trips", async () => {
  const client = await createTenantClient();
  for (const contentType of ["text/plain; name=é%41€", "text/plain; name=Ã©"]) {
    await client.put("k", "", { contentType });
    assert.equal((await client.head("k"))?.contentType, contentType);
  }
});

test("values and their attributes round-trip", async () => {
  const client = await createTenantClient();
  const metadata = { title: "café 🙂", tags: [1, 2] };
  for (const size of [0, 1, 70_000, 3_000_000]) {
    const value = new Uint8Array(randomBytes(size));
    const result = await client.put("k", value, { contentType: "image/png", metadata, ttlSeconds: 600 });
    assert.equal(result.size, size);
    assert.ok(Math.abs(result.expiresAt!.getTime() - Date.now() - 600_000) < 30_000);
    assert.deepEqual(await client.get("k"), { key: "k", ...result, contentType: "image/png", metadata, value });
    assert.deepEqual(await client.head("k"), { key: "k", ...result, contentType: "image/png", metadata });
    assert.deepEqual(await client.listPage(), { keys: [{ key: "k", ...result, metadata }], cursor: null });
  }
  await client.delete("k");
  assert.equal(await client.get("k"), null);
  assert.equal(await client.head("k"), null);
});

test("concurrent puts and gets verify values of every boundary size", async () => {
  const client = await createTenantClient();
  const checkRoundTrip = async (size: number) => {
    const value = randomBytes(size);
    await client.put(`k${size}`, value);
    assert.ok(value.equals((await client.get(`k${size}`))!.value), `the value of ${size} bytes differs`);
  };
  await Promise.all(BOUNDARY_SIZES.map(checkRoundTrip));
});

test("interleaved hashers of every implementation agree with the gateway", async () => {
  // Without X-Content-Hash, the result's hash is the gateway's own.
  const client = await createTenantClient((input, init) => {
    const headers = new Headers(init?.headers);
    headers.delete("X-Content-Hash");
    return fetch(input, { ...init, headers });
  });
  const values = BOUNDARY_SIZES.map((size) => new Uint8Array(randomBytes(size)));
  const expectedHashes = await Promise.all(values.map(async (value) => (await client.put(`k${value.length}`, value)).hash));
  for (const loadFactory of [loadNativeFactory, loadWasmFactory, loadJavaScriptFactory]) {
    const createHasher = await loadFactory();
    for (const updateLength of [4099, 65_536, Infinity]) {
      const hashValue = async (value: Uint8Array) => {
        const hasher = createHasher();
        for (let offset = 0; offset <= value.length; offset += updateLength) {
          hasher.update(value.subarray(offset, offset + updateLength));
          await yieldToEventLoop();
        }
        return hasher.digest();
      };
      assert.deepEqual(await Promise.all(values.map(hashValue)), expectedHashes, `${loadFactory.name} with updateLength ${updateLength}`);
    }
  }
});

test("keys that URL parsers rewrite stay distinct, and list in byte order", async () => {
  const client = await createTenantClient();
  const keys = [".", "..", "%2e", "/", "a", "a/", "a/b", "a//b", "a/../b", "b", "a%2Fb", "a+b", "a b", "a\\b", "a?b=c&d#e", "a\tb", "é", "e\u0301", "🙂", "\ufffd"];
  await Promise.all(keys.map((key) => client.put(key, key)));
  assert.deepEqual(await Promise.all(keys.map((key) => client.getText(key))), keys);
  keys.sort((left, right) => Buffer.compare(Buffer.from(left), Buffer.from(right)));
  assert.deepEqual(await collectKeys(client, { pageSize: 3 }), keys);
  assert.deepEqual(await collectKeys(client, { prefix: "a/", startAfter: "a/", pageSize: 1 }), ["a/../b", "a//b", "a/b"]);
  await client.delete("..");
  assert.deepEqual(await collectKeys(client, { prefix: "." }), ["."]);
});

test("a get reads a range, or reports an unchanged version", async () => {
  const client = await createTenantClient();
  const { version, hash } = await client.put("k", "0123456789");
  for (const [options, expected] of [[{ offset: 2, length: 3 }, "234"], [{ offset: 7 }, "789"], [{ length: 1 }, "0"], [{ length: 1e12 }, "0123456789"]] as const) {
    assert.equal(await client.getText("k", options), expected);
    const entry = await client.get("k", options);
    assert.deepEqual([entry?.size, entry?.hash], [10, hash]);
  }
  await assert.rejects(client.get("k", { offset: 10 }), { status: 416, code: "range_invalid" });
  await assert.rejects(client.get("k", { ifNotVersion: version }), NotModifiedError);
  await client.put("k", "new");
  assert.equal(await client.getText("k", { ifNotVersion: version }), "new");
});

test("metadata may use its whole limit with non-ASCII characters", async () => {
  const client = await createTenantClient();
  const metadata = "é🙂".repeat(170) + "é";
  await client.put("k", "", { metadata });
  assert.equal((await client.head("k"))?.metadata, metadata);
  await assert.rejects(client.put("k", "", { metadata: `${metadata}a` }), /metadata is 1025 bytes/);
  await client.put("k", "", { metadata: "\u007f".repeat(1022) });
  assert.equal((await client.head("k"))?.metadata, "\u007f".repeat(1022));
});

test("usage counts the stored keys", { timeout: 60_000 }, async (context) => {
  const client = await createTenantClient();
  await client.put("k", "value");
  while ((await client.getUsage()).keyCount === 0) {
    await sleepFor(100, undefined, { signal: context.signal });
  }
  assert.deepEqual(await client.getUsage(), { keyCount: 1, valueBytes: 5, historyBytes: 0, quotaBytes: 0, requestsPerSecond: 0 });
  assert.deepEqual(Object.values(await client.getRequestCounts()).map(Number.isInteger), Array(8).fill(true));
});

test("conditions are enforced", async () => {
  const client = await createTenantClient();
  const first = await client.put("k", "1", { ifAbsent: true });
  await assert.rejects(client.put("k", "2", { ifAbsent: true }), PreconditionFailedError);
  const second = await client.put("k", "2", { ifVersion: first.version });
  await assert.rejects(client.delete("k", { ifVersion: first.version }), PreconditionFailedError);
  await client.delete("k", { ifVersion: second.version });
  await assert.rejects(client.put("k".repeat(1025), ""), { status: 400, code: "key_too_long" });
});

test("a conditional put whose response is lost takes effect once", async () => {
  let requestCount = 0;
  const client = await createTenantClient(async (input, init) => {
    const response = await fetch(input, init);
    if (++requestCount === 1) {
      await response.arrayBuffer();
      throw new TypeError("planted loss of the response");
    }
    return response;
  });
  const result = await client.put("k", "v", { ifAbsent: true });
  assert.ok(requestCount >= 2);
  assert.equal((await client.head("k"))?.version, result.version);
});

test("a key expires", { timeout: 60_000 }, async (context) => {
  const client = await createTenantClient();
  const { expiresAt } = await client.put("k", "v", { expiresAt: new Date(Date.now() + 3000) });
  while (await client.head("k")) {
    await sleepFor(100, undefined, { signal: context.signal });
  }
  assert.ok(Date.now() >= expiresAt!.getTime());
});

test("concurrent waits end with a put, which the changes report", async () => {
  const client = await createTenantClient();
  const { cursor } = await client.getChanges({ prefix: "k" });
  const waits = Array.from({ length: 8 }, () => client.getText("key", { waitSeconds: 60 }));
  const pages = client.followChanges({ prefix: "k", cursor });
  const firstPage = pages.next();
  await sleepFor(100);
  const { version } = await client.put("key", "value");
  assert.deepEqual(await Promise.all(waits), Array(8).fill("value"));
  assert.deepEqual((await firstPage).value.changes, [{ key: "key", version, isDeleted: false }]);
  await assert.rejects(client.get("key", { ifNotVersion: version, waitSeconds: 1 }), NotModifiedError);
  await client.delete("key");
  assert.deepEqual((await pages.next()).value.changes, [{ key: "key", version, isDeleted: true }]);
});

test("a pool acts for tenants with an edge token, also in batches", async () => {
  const callAdmin = async (method: string, path: string, content?: unknown) =>
    (await fetch(`${cluster.gateways[0]}/v1/admin${path}`, { method, headers: { Authorization: `Bearer ${cluster.admin_token}` }, body: content ? JSON.stringify(content) : null })).json();
  const pool = new Pool({ endpoints: cluster.gateways, edgeToken: (await callAdmin("POST", "/tokens", { edge: true })).token });
  const keys = ["a", "b", "c", "d", "e"];
  await Promise.all([1, 2].map(async () => {
    const { name, token } = await callAdmin("POST", "/tenants", { name: `pool-${randomUUID().slice(0, 8)}` });
    const { id } = await callAdmin("GET", `/tenants/${name}`);
    await Promise.all(keys.map((key) => pool.forTenant(id).put(key, name)));
    assert.deepEqual(await Promise.all(keys.map((key) => pool.forToken(token).getText(key, { cacheTtlSeconds: 60 }))), keys.map(() => name));
  }));
});
