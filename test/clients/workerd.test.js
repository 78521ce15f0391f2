// Runs Workers in workerd, with their KV bindings on the edge process. No Worker can reach any other address.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { buildSync } from "esbuild";
import workerd from "workerd";

import { callAdmin, createTenant, edge, getNative } from "./cluster.js";

const exampleDirectory = join(import.meta.dirname, "../../examples/workerd");

/** Serves the example's configuration for a new tenant, after edit has changed its files. */
async function startExample(context, edit = () => {}) {
  const directory = mkdtempSync(join(tmpdir(), "certkv-workerd-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const tenant = await createTenant();
  cpSync(exampleDirectory, directory, { recursive: true });
  writeFileSync(join(directory, "tenant-id"), (await callAdmin("GET", `/tenants/${tenant.name}`)).id);
  edit(directory, tenant);
  const flags = ["--external-addr", `kv=${edge.address}`, "--socket-addr", "http=127.0.0.1:0", "--control-fd", "3"];
  const child = spawn(workerd.default, ["serve", join(directory, "config.capnp"), ...flags], { stdio: ["ignore", "inherit", "inherit", "pipe"] });
  context.after(() => child.kill("SIGKILL"));
  const [event] = await Promise.race([once(child.stdio[3], "data"), once(child, "exit").then(() => assert.fail("workerd has exited"))]);
  return { tenant, url: `http://127.0.0.1:${JSON.parse(event).port}` };
}

test("the example stores, serves and lists pages", async (context) => {
  const { tenant, url } = await startExample(context);
  assert.equal((await fetch(`${url}/hello`)).status, 404);
  assert.equal(await (await fetch(`${url}/hello`, { method: "PUT", body: "hello, world" })).text(), "saved\n");
  assert.equal(await (await fetch(`${url}/hello`)).text(), "hello, world");
  assert.equal((await (await fetch(url)).json())[0].name, "page:hello");
  assert.equal(await (await getNative(tenant, "page:hello")).text(), "hello, world");
});

const metadata = { name: "Zoë 😀", visit_count: 3 };

// A regular expression stands for an error, and a function checks the result. The cases depend on their order.
const EXPECTED = {
  put_text: null,
  get_text: "hello",
  get_absent: null,
  put_options: null,
  put_expiration: null,
  put_both_expiries: null,
  put_negative_ttl: /^KV PUT failed: 400 expiration_ttl is "-1"; expected an integer of 1 or more$/,
  put_null_metadata: null,
  put_bytes: null,
  put_stream: null,
  put_empty: "",
  get_bytes: [0, 255, 128],
  get_stream: "streamed",
  get_cache_ttl: { id: 1 },
  get_with_metadata: { value: { id: 1 }, metadata, cacheStatus: null },
  bulk_get: [["greeting", "hello"], ["absent", null]],
  bulk_get_with_metadata: [["user:1", { value: { id: 1 }, metadata }], ["user:2", { value: { id: 2 }, metadata: null }], ["absent", null]],
  bulk_get_numeric_keys: [["greeting", "hello"]], // workerd drops the key "42" from the response: docs/known-issues.md
  bulk_get_invalid_json: /^KV GET_BULK failed: 400 type is "json", but the value of key "greeting" is not JSON$/,
  bulk_get_101_keys: /^KV GET_BULK failed: 400 keys has 101 elements; the limit is 100$/,
  list_pages: ([first, second]) => {
    const [{ expiration, ...entry }] = first.keys;
    assert.deepEqual([entry, first.list_complete], [{ name: "user:1", metadata }, false]);
    assert.ok(Math.abs(expiration - Date.now() / 1000 - 3600) < 600, `expiration is ${expiration}`);
    assert.deepEqual(second, { keys: [{ name: "user:2", expiration: 2000000000 }], list_complete: true, cacheStatus: null });
  },
  list_prefix_with_space: [{ name: "a b+c" }],
  list_default: true,
  list_limit_1001: /^KV GET failed: 400 limit is 1001; expected 1 to 1000$/,
  unusual_keys: [],
  put_key_of_513_bytes: /^KV PUT failed: 414 /,
  put_large_metadata: /^KV PUT failed: 400 .*metadata is 1102 bytes; the limit is 1024$/,
  put_failing_stream: ["source failed", null],
  put_25_mib: 25 << 20,
  delete_key: null,
  delete_absent: null,

  cache_status: [["first", null, "MISS"], ["first", null, "HIT"], ["second", null, "MISS"]],
  metadata_characters: "\n\u0000\u2028é😀",
  metadata_delete_character: /^KV PUT failed: 400 .*invalid header value/, // docs/edge.md
  error_with_unusual_key: /the value of key "Zo\\u00eb\\r\\nA: b" is not JSON$/,
  refused_large_put: /^KV PUT failed: 400 expiration_ttl/,
  oversized_put: /^KV PUT failed: 413 value is 26214401 bytes; the limit is 26214400$/,
  oversized_header: /^KV PUT failed: 400 .*include the metadata/,
  unstorage: [false, null, true, { name: "Zoë", scores: [1, 2] }, ["user:1", "user:2"], true, ["other", "user:2"], []],
};

for (const usesTenantToken of [false, true]) {
  test(`the KV binding works with ${usesTenantToken ? "a tenant's token" : "the edge token"}`, { timeout: 300_000 }, async (context) => {
    const { url } = await startExample(context, (directory, tenant) => {
      buildSync({ entryPoints: [join(import.meta.dirname, "workerd/cases.js")], outfile: join(directory, "worker.js"), bundle: true, format: "esm" });
      if (!usesTenantToken) return;
      const path = join(directory, "config.capnp");
      writeFileSync(path, readFileSync(path, "utf8").replace('"X-Tenant-Id", value = embed "tenant-id"', `"Authorization", value = "Bearer ${tenant.token}"`));
      rmSync(join(directory, "tenant-id"));
    });
    for (const [name, expected] of Object.entries(EXPECTED)) {
      await context.test(name, async () => {
        const { result, error } = await (await fetch(`${url}/${name}`)).json();
        if (expected instanceof RegExp) return assert.match(error, expected);
        assert.ifError(error);
        if (typeof expected === "function") return expected(result);
        assert.deepEqual(result, expected);
      });
    }
  });
}
