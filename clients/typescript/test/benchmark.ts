// Compares the client with plain fetch on the cluster whose cluster.json CERTKV_CLUSTER_FILE names.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";

import { Client } from "../src/index.js";

const CONCURRENCY = 32;

const cluster: { gateways: string[]; token: string } = JSON.parse(readFileSync(process.env.CERTKV_CLUSTER_FILE ?? "../../.local-cluster/cluster.json", "utf8"));
const client = new Client({ endpoints: cluster.gateways, token: cluster.token });

async function sendNative(target: string, init: RequestInit = {}): Promise<Response> {
  const response = await fetch(cluster.gateways[0] + target, { ...init, headers: { Authorization: `Bearer ${cluster.token}` } });
  assert.equal(response.status, 200);
  return response;
}

async function measureMs(callCount: number, call: (index: number) => Promise<unknown>): Promise<number> {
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

function printComparison(name: string, nativeMs: number, clientMs: number): void {
  console.log(`${name}: fetch ${nativeMs} ms, client ${clientMs} ms, ratio ${(clientMs / nativeMs).toFixed(2)}`);
}

for (const [valueBytes, keyCount, isReported] of [[300, 2000, false], [300, 4000, true], [4 << 20, 16, false], [4 << 20, 16, true]] as const) {
  const generateValues = () => Array.from({ length: keyCount }, () => new Uint8Array(randomBytes(valueBytes)));
  const [nativeValues, clientValues] = [generateValues(), generateValues()];
  const report = isReported ? printComparison : () => {};
  report(
    `put ${valueBytes} B`,
    await measureMs(keyCount, async (index) => (await sendNative(`/v1/keys/k${index}`, { method: "PUT", body: nativeValues[index]! })).json()),
    await measureMs(keyCount, (index) => client.put(`k${index}`, clientValues[index]!)),
  );
  // Both sides find the values in the gateway's cache.
  await measureMs(keyCount, async (index) => (await sendNative(`/v1/keys/k${index}`)).arrayBuffer());
  report(
    `get ${valueBytes} B`,
    await measureMs(keyCount, async (index) => (await sendNative(`/v1/keys/k${index}`)).arrayBuffer()),
    await measureMs(keyCount, (index) => client.get(`k${index}`)),
  );
}
printComparison("list", await measureMs(100, async () => (await sendNative("/v1/keys")).json()), await measureMs(100, () => client.listPage()));
