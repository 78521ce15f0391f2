// Access to the cluster that run.sh started.
import "./loopback.js";

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleepFor } from "node:timers/promises";

import { Client } from "../../clients/typescript/dist/src/index.js";

const directory = process.env.CERTKV_CLUSTER_DIRECTORY;
assert.ok(directory, "CERTKV_CLUSTER_DIRECTORY is not set; run `make test-clients`");
const loadDescription = () => JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8"));

export const { gateways: [origin], edges: [edge], admin_token: adminToken } = loadDescription();
assert.match(origin, /^http:\/\/127\.0\.0\.1:\d+$/);
export const baseURL = `${origin}/client/v4`;
export const accountId = "any-account";

export async function callAdmin(method, path, content) {
  const response = await fetch(`${origin}/v1/admin${path}`, { method, headers: { Authorization: `Bearer ${adminToken}` }, body: JSON.stringify(content) });
  const text = await response.text();
  assert.ok(response.ok, `${method} ${path} has status ${response.status}: ${text}`);
  return text && JSON.parse(text);
}

/** Returns the name and token of a new tenant. */
export const createTenant = () => callAdmin("POST", "/tenants", { name: `clients-${randomUUID()}` });

/** Returns a new tenant with the fields of settings, and its `client`. */
export async function createTenantWithClient(settings = {}) {
  const tenant = await createTenant();
  await callAdmin("PATCH", `/tenants/${tenant.name}`, settings);
  // A token that is newer than the settings makes the gateway read them before its first answer.
  const { token } = await callAdmin("POST", `/tenants/${tenant.name}/tokens`, {});
  return { ...tenant, client: new Client({ endpoints: [origin], token }) };
}

/** Reads a key through the native API. */
export const getNative = (tenant, key) => fetch(`${origin}/v1/key?${new URLSearchParams({ key })}`, { headers: { Authorization: `Bearer ${tenant.token}` } });

export async function waitUntil(description, isMet) {
  for (const deadline = Date.now() + 90_000; !(await isMet()); await sleepFor(200)) {
    assert.ok(Date.now() < deadline, `timeout: ${description}`);
  }
}

export const waitForHealth = () => waitUntil("the cluster is healthy", async () => {
  const status = await callAdmin("GET", "/status").catch(() => null);
  return status?.health.level === "healthy";
});

export const signalNode = (name, signal) => process.kill(loadDescription().nodes.find((node) => node.name === name).pid, signal);

export const startNode = (name) => execFileSync(join(import.meta.dirname, "../../bin/certkv"), ["cluster", "start-node", "--dir", directory, name]);

/** Moves the tenant's keys from splitKey on to an index group with other voters, and returns both groups. */
export async function splitTenant(tenant, splitKey) {
  const { id } = await callAdmin("GET", `/tenants/${tenant.name}`);
  const { ranges } = await callAdmin("GET", "/ranges");
  const { groups } = await callAdmin("GET", "/status");
  const lower = groups.find((group) => group.id === ranges.findLast((range) => range.start <= id).group_id);
  const upper = groups.find((group) => group.kind === "index" && group.voters.some((voter) => !lower.voters.includes(voter)));
  await callAdmin("POST", "/ranges/move", { tenant: tenant.name, start: splitKey, end: "", group_id: upper.id });
  return { lower, upper };
}
