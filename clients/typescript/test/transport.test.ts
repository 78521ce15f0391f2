import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { computeHash } from "../src/hash.js";
import { ApiError, Client, HashMismatchError, OutcomeUnknownError, PreconditionFailedError, UnavailableError } from "../src/index.js";
import type { ClientOptions } from "../src/index.js";

/** The BLAKE3 test vector for the empty input. */
const EMPTY_HASH = "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262";

type Reply = (request: Request) => Response | Promise<Response>;

/** Returns a client whose fetch is a mock. It gives the replies in order, and repeats the last one. */
function createMockClient(replies: Reply[], options: Partial<ClientOptions> = {}) {
  const requests: Request[] = [];
  const fetchMock = async (input: RequestInfo | URL, init?: RequestInit) => {
    const request = new Request(input, init);
    requests.push(request);
    const response = await replies[Math.min(requests.length, replies.length) - 1]!(request);
    if (response.headers.get("Server") !== "proxy") {
      response.headers.set("X-Certkv", "1");
    }
    return response;
  };
  const client = new Client({ endpoints: ["http://a.invalid", "http://b.invalid/"], token: "secret", fetch: fetchMock, ...options });
  return { client, requests };
}

function replyWithError(status: number, headers: Record<string, string> = {}): Reply {
  return () => Response.json({ error: { code: "planted", message: "planted failure" } }, { status, headers: { "X-Certkv-Error": "planted", ...headers } });
}

function replyWithValue(value: string): Reply {
  return () => new Response(value, { headers: { ETag: '"7"', "X-Content-Size": "0", "X-Content-Hash": EMPTY_HASH } });
}

function replyInChunks(value: Uint8Array, chunkLength: number, init: ResponseInit): Reply {
  const start = (controller: ReadableStreamDefaultController) => {
    for (let offset = 0; offset < value.length; offset += chunkLength) {
      controller.enqueue(value.subarray(offset, offset + chunkLength));
    }
    controller.close();
  };
  return () => new Response(new ReadableStream({ start }), init);
}

const replyWithPutResult: Reply = () => Response.json({ version: "7", hash: EMPTY_HASH, size: 0, expires_at: null });
/** Some proxies add a request id and a JSON error to their own responses. */
function replyAsProxy(status: number): Reply {
  return () => Response.json({ error: { code: "no_route", message: "from a proxy" } }, { status, headers: { Server: "proxy", "X-Request-Id": "1" } });
}

const failConnection: Reply = () => Promise.reject(new TypeError("fetch failed"));
const waitForAbort: Reply = (request) => new Promise((_, reject) => request.signal.addEventListener("abort", () => reject(request.signal.reason)));

test("a write fails over and repeats one idempotency key", async () => {
  const { client, requests } = createMockClient([failConnection, replyWithError(504), replyWithError(503), replyWithPutResult]);
  assert.equal((await client.put("k", "")).version, "7");
  await client.put("k", "");
  const hosts = requests.map((request) => new URL(request.url).host);
  const keys = requests.map((request) => request.headers.get("Idempotency-Key"));
  assert.notEqual(hosts[0], hosts[1]);
  assert.equal(hosts[4], hosts[3]);
  assert.equal(new Set(keys.slice(0, 4)).size, 1);
  assert.notEqual(keys[4], keys[0]);
  assert.equal(requests[0]!.headers.get("X-Content-Hash"), EMPTY_HASH);
});

test("a refusal does not resolve an unknown outcome", async () => {
  for (const status of [401, 503]) {
    const { client } = createMockClient([replyWithError(504), replyWithError(status)], { retryTimeoutMs: 300 });
    await assert.rejects(client.delete("k", { idempotencyKey: "mine" }), (error) => error instanceof OutcomeUnknownError && error.idempotencyKey === "mine");
  }
});

test("a repeated call keeps the first deadline, by its token or within one client", async () => {
  const refuseDeadline = (code: string, next: string) => replyWithError(409, { "X-Certkv-Error": code, "X-Write-Deadline": next });
  const first = createMockClient([refuseDeadline("deadline_required", "first"), replyWithError(504), refuseDeadline("deadline_expired", "second")], { retryTimeoutMs: 0 });
  const { idempotencyKey, retryToken, isFinal }: OutcomeUnknownError = await first.client.put("k", "").catch((error) => error);
  assert.equal(isFinal, false);
  const expected = { name: "OutcomeUnknownError", idempotencyKey, retryToken, isFinal: true };
  await assert.rejects(first.client.put("k", "", { idempotencyKey }), expected);
  const second = createMockClient([refuseDeadline("deadline_expired", "second")]);
  await assert.rejects(second.client.put("k", "", { retryToken }), expected);
  await assert.rejects(second.client.delete("k", { retryToken }), expected);
  await assert.rejects(second.client.copy("source", "k", { retryToken }), expected);
  await assert.rejects(second.client.delete("k", { retryToken: retryToken.slice(0, -3) }), /expected the whole token/);
  const repetitions = [...first.requests.slice(2), ...second.requests];
  assert.deepEqual(repetitions.map(({ headers }) => [headers.get("Idempotency-Key"), headers.get("X-Write-Deadline")]), Array(4).fill([idempotencyKey, "first;repeated"]));
});

test("refusals alone leave the write without effect", async () => {
  await assert.rejects(createMockClient([replyWithError(503)], { retryTimeoutMs: 100 }).client.put("k", ""), UnavailableError);
  await assert.rejects(createMockClient([replyWithError(504), replyWithError(412)]).client.put("k", ""), PreconditionFailedError);
  const { client, requests } = createMockClient([replyWithError(400)]);
  await assert.rejects(client.put("k", ""), { name: "ApiError", status: 400, code: "planted" });
  assert.equal(requests.length, 1);
});

test("a retry waits for Retry-After", async () => {
  const startedAt = performance.now();
  await createMockClient([replyWithError(429, { "Retry-After": "1" }), replyWithValue("")]).client.get("k");
  assert.ok(performance.now() - startedAt > 900);
});

test("bytes that do not match their hash are never returned", async () => {
  assert.equal(await createMockClient([replyWithValue("corrupt"), replyWithValue("")]).client.getText("k"), "");
  const { client } = createMockClient([replyWithValue("corrupt")], { retryTimeoutMs: 0 });
  await assert.rejects(client.get("k"), (error) => error instanceof UnavailableError && error.cause instanceof HashMismatchError);
});

test("a range is cut from a whole value, and a wrong range is refused", async () => {
  assert.equal(await createMockClient([replyWithValue("")]).client.getText("k", { offset: 1 }), "");
  const replyWithRange: Reply = () => new Response("ab", { status: 206, headers: { ETag: '"7"', "X-Content-Hash": EMPTY_HASH, "X-Content-Size": "9", "Content-Range": "bytes 1-2/9" } });
  const { client } = createMockClient([replyWithRange], { retryTimeoutMs: 0 });
  assert.equal(await client.getText("k", { offset: 1, length: 2 }), "ab");
  for (const options of [{}, { offset: 1 }, { offset: 2, length: 2 }]) {
    await assert.rejects(client.get("k", options), /Content-Range bytes 1-2\/9/);
  }
});

test("status 408 is retried, and reported to onRetry", async () => {
  const statuses: number[] = [];
  await createMockClient([replyWithError(408), replyWithPutResult], { onRetry: (error) => statuses.push((error as ApiError).status) }).client.put("k", "");
  assert.deepEqual(statuses, [408]);
});

test("a download that makes progress outlasts the attempt timeout", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  let chunkCount = 0;
  const pull = (controller: ReadableStreamDefaultController) => {
    context.mock.timers.tick(30);
    return ++chunkCount < 10 ? controller.enqueue(new Uint8Array()) : controller.close();
  };
  const replySlowly: Reply = () => new Response(new ReadableStream({ pull }, { highWaterMark: 0 }), { headers: { ETag: '"7"', "X-Content-Size": "0", "X-Content-Hash": EMPTY_HASH } });
  const { client, requests } = createMockClient([replySlowly], { attemptTimeoutMs: 100 });
  assert.equal(await client.getText("k"), "");
  assert.equal(requests[0]!.signal.aborted, false);
});

test("hashing works without addons, and without WebAssembly", () => {
  const script = `import { computeHash } from "${new URL("../src/hash.js", import.meta.url)}"; process.stdout.write(await computeHash(new Uint8Array()));`;
  for (const flags of [["--no-addons"], ["--no-addons", "--jitless"]]) {
    assert.equal(execFileSync(process.execPath, [...flags, "--input-type=module", "--eval", script], { encoding: "utf8", stdio: "pipe" }), EMPTY_HASH);
  }
});

test("a body is read and verified whatever its Content-Length and chunk length", async () => {
  const value = new Uint8Array(randomBytes(200_000));
  const hash = await computeHash(value);
  for (const contentLength of [null, "invalid", "-1", "1000", "200000", "300000", "1000000000000"]) {
    const headers = { ETag: '"7"', "X-Content-Hash": hash, "X-Content-Size": String(value.length), ...(contentLength && { "Content-Length": contentLength }) };
    for (const chunkLength of [999, 65_535, 65_536, 65_537, 200_000]) {
      const entry = await createMockClient([replyInChunks(value, chunkLength, { headers })], { retryTimeoutMs: 0 }).client.get("k");
      assert.deepEqual(entry?.value, value);
      assert.equal(entry.value.buffer.byteLength, value.length);
    }
  }
});

test("a corrupt byte is detected at any offset, also in a range that covers the whole value", async () => {
  const value = new Uint8Array(randomBytes(200_000));
  const headers = { ETag: '"7"', "X-Content-Hash": await computeHash(value), "X-Content-Size": "200000", "Content-Range": "bytes 0-199999/200000" };
  for (const status of [200, 206]) {
    for (const corruptOffset of [0, 65_535, 65_536, 199_999]) {
      const corruptValue = value.map((byte, offset) => (offset === corruptOffset ? byte ^ 1 : byte));
      const { client } = createMockClient([replyInChunks(corruptValue, 50_000, { status, headers })], { retryTimeoutMs: 0 });
      await assert.rejects(client.get("k", { length: 200_000 }), (error) => error instanceof UnavailableError && error.cause instanceof HashMismatchError);
    }
  }
});

test("a body over the size limit is refused", async () => {
  const reply = replyInChunks(new Uint8Array(25 * 2 ** 20 + 1), 2 ** 20, { status: 206, headers: { ETag: '"7"', "X-Content-Hash": EMPTY_HASH, "X-Content-Size": "9", "Content-Range": "bytes 1-8/9" } });
  await assert.rejects(createMockClient([reply], { retryTimeoutMs: 0 }).client.get("k", { offset: 1 }), /exceeds the limit of 26214400 bytes/);
});

test("only a 404 of the store means that the key is absent", async () => {
  assert.equal(await createMockClient([replyWithError(404)]).client.get("k"), null);
  const { client } = createMockClient([replyAsProxy(404)]);
  for (const call of [() => client.get("k"), () => client.head("k"), () => client.copy("a", "k"), () => client.renewExpiry("k", { ttlSeconds: 1 })]) {
    await assert.rejects(call, ApiError);
  }
});

test("a 503 of a proxy leaves the outcome of a write unknown", async () => {
  await assert.rejects(createMockClient([replyAsProxy(503)], { retryTimeoutMs: 100 }).client.put("k", ""), OutcomeUnknownError);
});

test("an attempt times out, and a signal cancels the call", async () => {
  assert.equal(await createMockClient([waitForAbort, replyWithValue("")], { attemptTimeoutMs: 50 }).client.getText("k"), "");
  const { client, requests } = createMockClient([waitForAbort]);
  await assert.rejects(client.get("k", { signal: AbortSignal.timeout(20) }), { name: "TimeoutError" });
  assert.equal(requests.length, 1);
});

test("invalid arguments send nothing", async () => {
  const { client, requests } = createMockClient([replyWithPutResult]);
  await assert.rejects(client.get(""), /key is ""/);
  await assert.rejects(client.put("\ud800", ""), /unpaired surrogate/);
  await assert.rejects(client.put("k", 5 as never), /value has type number/);
  await assert.rejects(client.put("k", new Uint8Array(25 * 2 ** 20 + 1)), /value is 26214401 bytes/);
  await assert.rejects(client.get("k", { offset: 0.5 }), /offset is 0.5/);
  await assert.rejects(client.get("k", { length: 0 }), /length is 0/);
  await assert.rejects(client.put("k", "", { contentType: "a\nb" }), TypeError);
  await assert.rejects(client.put("k", "a\ud83d"), TypeError);
  await assert.rejects(client.put("k", "", { idempotencyKey: " " }), /idempotencyKey is blank/);
  assert.equal(requests.length, 0);
  assert.throws(() => createMockClient([], { endpoints: "a.invalid:7400" }), /endpoint is "a.invalid:7400"/);
  assert.throws(() => createMockClient([], { token: "secret\n" }), (error) => error instanceof TypeError && !error.message.includes("secret"));
  assert.throws(() => createMockClient([], { retryTimeoutMs: 60_000 }), /retryTimeoutMs is 60000/);
});

test("head reports the size behind a proxy that compresses", async () => {
  const headers = { ETag: 'W/"7"', "X-Content-Hash": EMPTY_HASH, "X-Content-Size": "5000", "Content-Encoding": "gzip" };
  const { client } = createMockClient([() => new Response(null, { headers }), () => new Response(null, { headers: { ...headers, "Content-Length": "40" } })]);
  assert.equal((await client.head("k"))?.size, 5000);
  assert.equal((await client.head("k"))?.size, 5000);
});

function refuseDeadline(code: string, replacement: string): Reply {
  return () => Response.json({ error: { code, message: "planted refusal" } }, { status: 409, headers: { "X-Certkv-Error": code, "X-Write-Deadline": replacement } });
}

const listDeadlines = (requests: Request[]) => requests.map((request) => request.headers.get("X-Write-Deadline"));

test("a refused deadline is replaced even without retries, and serves the next write", async () => {
  const replies = [refuseDeadline("deadline_required", "first"), refuseDeadline("deadline_expired", "second"), replyWithPutResult];
  const { client, requests } = createMockClient(replies, { retryTimeoutMs: 0 });
  await client.put("k", "");
  await client.delete("k");
  assert.deepEqual(listDeadlines(requests), ["none", "first", "second", "second"]);
  await assert.rejects(createMockClient([refuseDeadline("deadline_expired", "next")], { retryTimeoutMs: 0 }).client.delete("k"), UnavailableError);
});

test("the deadline is fixed after an unanswered attempt", async () => {
  const replies = [failConnection, refuseDeadline("deadline_required", "first"), failConnection, refuseDeadline("deadline_expired", "second"), replyWithPutResult];
  const { client, requests } = createMockClient(replies);
  await assert.rejects(client.put("k", ""), OutcomeUnknownError);
  assert.deepEqual(listDeadlines(requests), ["none", "none", "first", "first"]);
});

test("a large value is sent only with a deadline", async () => {
  const { client, requests } = createMockClient([replyWithError(404, { "X-Write-Deadline": "first" }), replyWithPutResult]);
  await client.put("k", new Uint8Array(1 << 20));
  assert.deepEqual([requests[0]!.method, requests[0]!.headers.get("X-Renew-Deadline")], ["HEAD", "1"]);
  assert.deepEqual(listDeadlines(requests), [null, "first"]);
});

/** Serves value, whose version is its length, and fails the body after 4 bytes. */
function replyWithFourBytes(value: string, checksIfRange = true): Reply {
  return async (request) => {
    const bytes = new TextEncoder().encode(value);
    const headers = new Headers({ ETag: `"${value.length}"`, "X-Content-Size": `${value.length}`, "X-Content-Hash": await computeHash(bytes) });
    const isSameVersion = !checksIfRange || request.headers.get("If-Range") === headers.get("ETag");
    const offset = isSameVersion ? Number(request.headers.get("Range")?.match(/\d+/)) : 0;
    if (offset > 0) {
      headers.set("Content-Range", `bytes ${offset}-${value.length - 1}/${value.length}`);
    }
    const body = new ReadableStream({
      start: (controller) => controller.enqueue(bytes.subarray(offset, offset + 4)),
      pull: (controller) => (offset + 4 < value.length ? controller.error(new TypeError("terminated")) : controller.close()),
    });
    return new Response(body, { status: offset > 0 ? 206 : 200, headers });
  };
}

test("a get resumes only the same version", async () => {
  const [older, newer] = ["0123456789", "abcdefg"];
  for (const [laterReplies, expectedValue, expectedRanges] of [
    [[replyWithFourBytes(older)], older, [null, "bytes=4-", "bytes=8-"]],
    [[replyWithFourBytes(newer)], newer, [null, "bytes=4-", "bytes=4-"]],
    [[replyWithFourBytes(newer, false), replyWithFourBytes(newer)], newer, [null, "bytes=4-", null, "bytes=4-"]],
  ] as const) {
    const { client, requests } = createMockClient([replyWithFourBytes(older), ...laterReplies]);
    assert.equal(await client.getText("k"), expectedValue);
    assert.deepEqual(requests.map((request) => request.headers.get("Range")), expectedRanges);
  }
});

test("a client follows the affinity, and one call probes a failed gateway", async (context) => {
  let nowMs = 0;
  let isPreferredDown = false;
  context.mock.method(performance, "now", () => nowMs);
  const reply: Reply = async (request) => {
    const response = await (isPreferredDown && request.url.startsWith("http://c.") ? failConnection : replyWithValue(""))(request);
    if (request.headers.has("X-Renew-Affinity")) {
      response.headers.set("X-Affinity", "40000/1");
    }
    return response;
  };
  const { client, requests } = createMockClient([reply], { endpoints: ["d", "c", "a", "b"].map((name) => `http://${name}.invalid`) });
  const listHosts = async (callCount: number) => {
    requests.length = 0;
    for (let count = 0; count < callCount; count++) {
      await client.get("k");
    }
    return requests.map((request) => new URL(request.url).host[0]).join("");
  };
  await listHosts(1);
  assert.equal(await listHosts(3), "ccc");
  isPreferredDown = true;
  assert.equal(await listHosts(3), "caaa");
  nowMs += 10_000;
  assert.equal(await listHosts(3), "caaa");
  isPreferredDown = false;
  nowMs += 10_000;
  assert.equal(await listHosts(3), "ccc");
});

test("a result of a proxy is not definite", async () => {
  for (const status of [200, 204, 304, 412]) {
    const replyWithPage: Reply = () => new Response(status === 200 ? '{"keys":[]}' : null, { status, headers: { Server: "proxy" } });
    const { client } = createMockClient([replyWithPage], { retryTimeoutMs: 0 });
    for (const write of [() => client.put("k", ""), () => client.delete("k"), () => client.copy("k", "j"), () => client.renewExpiry("k", { ttlSeconds: 60 })]) {
      await assert.rejects(write, OutcomeUnknownError);
    }
    for (const read of [() => client.get("k", { ifNotVersion: "1" }), () => client.listPage(), () => client.deletePrefix("k"), () => client.getUsage()]) {
      await assert.rejects(read, UnavailableError);
    }
    assert.equal((await createMockClient([replyWithPage, replyWithPutResult]).client.put("k", "")).version, "7");
  }
});

test("a short attempt timeout is sent to the gateway", async () => {
  for (const [attemptTimeoutMs, expected] of [[5_000, "5000"], [15_000, null]] as const) {
    const { client, requests } = createMockClient([replyWithValue("")], { attemptTimeoutMs });
    await client.get("key");
    assert.equal(requests[0]!.headers.get("X-Timeout-Ms"), expected);
  }
});

test("retries after an overload stay within the budget", async () => {
  const callCount = 600;
  const refuse = () => Response.json({ error: { code: "overloaded", message: "planted" } }, { status: 503, headers: { "X-Certkv-Error": "overloaded" } });
  let retryCount = 0;
  const { client } = createMockClient([refuse], { retryTimeoutMs: 500, onRetry: () => retryCount++ });
  const startedAtMs = performance.now();
  await Promise.all(Array.from({ length: callCount }, () => assert.rejects(client.get("key"), UnavailableError)));
  assert.ok(retryCount <= 200 + callCount / 10 + (performance.now() - startedAtMs) / 100, `retryCount=${retryCount}`);
});
