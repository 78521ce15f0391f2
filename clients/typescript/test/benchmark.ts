// Compares the client with plain fetch on the cluster whose cluster.json CERTKV_CLUSTER_FILE names.
// The argument is the fastest kind of code that the runtime permits for the hash: addon (the default), wasm or javascript.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";

import { bytesToHex } from "@noble/hashes/utils.js";

import { Client } from "../src/index.js";

const CONCURRENCY = 32;

type Call = (index: number) => Promise<unknown>;

const cluster: { gateways: string[]; token: string } = JSON.parse(readFileSync(process.env.CERTKV_CLUSTER_FILE ?? "../../.local-cluster/cluster.json", "utf8"));
const client = new Client({ endpoints: cluster.gateways, token: cluster.token });

async function sendNative(target: string, init: RequestInit = {}, headers = {}): Promise<Response> {
  const response = await fetch(cluster.gateways[0] + target, { ...init, headers: { Authorization: `Bearer ${cluster.token}`, ...headers } });
  assert.equal(response.status, 200);
  return response;
}

/** Disables the faster kinds of code, for the client too, and returns the fastest package's hash of a whole value. */
async function restrictRuntime(kind: string): Promise<(value: Uint8Array) => string> {
  assert.match(kind, /^(addon|wasm|javascript)$/);
  if (kind === "addon") {
    const { blake3 } = createRequire(import.meta.url)("@napi-rs/blake-hash") as { blake3: (value: Buffer) => Buffer };
    return (value) => blake3(Buffer.from(value.buffer, value.byteOffset, value.length)).toString("hex");
  }
  await (await sendNative("/v1/usage")).json(); // fetch compiles its HTTP parser from WebAssembly
  Reflect.deleteProperty(process, "getBuiltinModule");
  if (kind === "javascript") {
    Object.assign(WebAssembly, { compile: undefined, validate: () => false });
  }
  const { hash } = await import("blake3-jit");
  return (value) => bytesToHex(hash(value));
}

async function measureMs(callCount: number, call: Call): Promise<number> {
  let nextIndex = 0;
  const runCalls = async () => {
    while (nextIndex < callCount) {
      await call(nextIndex++);
    }
  };
  const startedAt = performance.now();
  await Promise.all(Array.from({ length: CONCURRENCY }, runCalls));
  return Math.round(performance.now() - startedAt);
}

/** Discards the first round, which collects the garbage of earlier calls, and returns the median of the others. */
async function measureMedianMs(roundCount: number, callCount: number, createCall: () => Call): Promise<number> {
  const samples = [];
  for (let round = 0; round <= roundCount; round++) {
    samples.push(await measureMs(callCount, createCall()));
  }
  return samples.slice(1).sort((a, b) => a - b)[roundCount >> 1]!;
}

/** Prints the time of factories.client, and its ratio to that of each other factory's calls. */
async function compareCalls(name: string, roundCount: number, callCount: number, factories: Record<string, () => Call>): Promise<void> {
  const { client: createClientCall, ...references } = factories;
  const clientMs = await measureMedianMs(roundCount, callCount, createClientCall!);
  let line = `${name}: client ${clientMs} ms`;
  for (const [referenceName, createCall] of Object.entries(references)) {
    const referenceMs = await measureMedianMs(roundCount, callCount, createCall);
    line += `; ${referenceName} ${referenceMs} ms, ratio ${(clientMs / referenceMs).toFixed(2)}`;
  }
  console.log(line);
}

const computeHash = await restrictRuntime(process.argv[2] ?? "addon");

for (const [valueBytes, keyCount, putRoundCount] of [[300, 2000, 1], [4 << 20, 16, 3]] as const) {
  // Each round puts new values, so that none is deduplicated.
  const preparePuts = (put: (key: string, value: Uint8Array<ArrayBuffer>) => Promise<unknown>) => (): Call => {
    const values = Array.from({ length: keyCount }, () => new Uint8Array(randomBytes(valueBytes)));
    return (index) => put(`k${index}`, values[index]!);
  };
  await compareCalls(`put ${valueBytes} B`, putRoundCount, keyCount, {
    fetch: preparePuts(async (key, body) => (await sendNative(`/v1/keys/${key}`, { method: "PUT", body })).json()),
    "fetch and hash": preparePuts(async (key, body) => (await sendNative(`/v1/keys/${key}`, { method: "PUT", body }, { "X-Content-Hash": computeHash(body) })).json()),
    client: preparePuts((key, value) => client.put(key, value)),
  });
  // The first round fills the gateway's cache.
  await compareCalls(`get ${valueBytes} B`, 5, keyCount, {
    fetch: () => async (index) => (await sendNative(`/v1/keys/k${index}`)).arrayBuffer(),
    "fetch and hash": () => async (index) => {
      const response = await sendNative(`/v1/keys/k${index}`);
      assert.equal(computeHash(new Uint8Array(await response.arrayBuffer())), response.headers.get("X-Content-Hash"));
    },
    client: () => (index) => client.get(`k${index}`),
  });
}
await compareCalls("list", 5, 100, { fetch: () => async () => (await sendNative("/v1/keys")).json(), client: () => () => client.listPage() });
