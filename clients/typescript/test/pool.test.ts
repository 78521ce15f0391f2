import assert from "node:assert/strict";
import { test } from "node:test";

import { Pool } from "../src/index.js";
import type { PoolOptions } from "../src/index.js";

/** Every key is absent, and the host down.invalid refuses connections. */
function createMockPool(options: Partial<PoolOptions> = {}) {
  const requests: Request[] = [];
  const fetchMock = async (input: RequestInfo | URL, init?: RequestInit) => {
    const request = new Request(input, init);
    requests.push(request);
    if (request.url.includes("down.invalid")) {
      throw new TypeError("fetch failed");
    }
    const [status, code] = request.url.endsWith("/v1/batch") ? [400, "path_unknown"] : [404, "key_not_found"];
    return Response.json({}, { status, headers: { "X-Certkv": "1", "X-Certkv-Error": code } });
  };
  return { pool: new Pool({ endpoints: "http://up.invalid", fetch: fetchMock, ...options }), requests };
}

test("each tenant's requests carry only its own credentials", async () => {
  const { pool, requests } = createMockPool({ edgeToken: "edge" });
  await Promise.all([pool.forToken("own").get("k"), pool.forTenant("00000000000000a1").getMany(["a", "b", "c", "d"])]);
  const credentials = requests.map(({ headers }) => `${headers.get("Authorization")} ${headers.get("X-Tenant-Id")}`);
  assert.deepEqual(new Set(credentials), new Set(["Bearer own null", "Bearer edge 00000000000000a1"]));
  assert.ok(requests.some(({ url }) => url.endsWith("/v1/batch")));
  assert.throws(() => pool.forTenant("name"), TypeError);
  assert.throws(() => createMockPool().pool.forTenant("00000000000000a1"), /edgeToken/);
});

test("a failed gateway costs only one tenant an attempt", async () => {
  const { pool, requests } = createMockPool({ endpoints: ["http://down.invalid", "http://up.invalid"] });
  for (let index = 0; index < 100; index++) {
    assert.equal(await pool.forToken(`token-${index}`).get("k"), null);
  }
  assert.equal(requests.filter(({ url }) => url.includes("down.invalid")).length, 1);
});

test("the pool keeps the clients that were used last", () => {
  const { pool } = createMockPool({ maxClientCount: 2 });
  const [first, second] = [pool.forToken("first"), pool.forToken("second")];
  assert.equal(pool.forToken("first"), first);
  pool.forToken("third");
  assert.equal(pool.forToken("first"), first);
  assert.notEqual(pool.forToken("second"), second);
});

test("an edge process, which has no batches, is not offered another", async () => {
  const { pool, requests } = createMockPool();
  for (let round = 0; round < 3; round++) {
    await pool.forToken("own").getMany(["a", "b", "c", "d"], { cacheTtlSeconds: 60 });
  }
  assert.equal(requests.filter(({ url }) => url.endsWith("/v1/batch")).length, 1);
  assert.equal(requests.filter(({ url }) => url.endsWith("&cache_ttl=60")).length, 12);
});
