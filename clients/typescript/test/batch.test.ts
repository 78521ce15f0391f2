import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { Batcher } from "../src/batch.js";

const buildAttempt = () => ({ method: "GET", headers: new Headers(), body: null, signal: new AbortController().signal });

test("in Cloudflare's runtime, calls of different events share no batch", async (context) => {
  const original = Object.getOwnPropertyDescriptor(globalThis, "navigator") ?? { value: undefined };
  Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Cloudflare-Workers" }, configurable: true });
  context.after(() => Object.defineProperty(globalThis, "navigator", original));
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const batches: unknown[] = [];
  const batcher = new Batcher("http://a.invalid", {}, (_, init) => {
    if (init?.body) {
      batches.push(new TextDecoder().decode(init.body as Uint8Array).match(/(?<=key=)\w+/g));
    }
    return new Promise(() => {});
  });
  for (const key of ["direct", "first", "second"]) {
    for (let count = 0; count < 2; count++) {
      void batcher.sendAttempt(`/v1/key?key=${key}`, buildAttempt(), () => {});
    }
    await setImmediate();
  }
  context.mock.timers.tick(1);
  assert.deepEqual(batches, [["first", "first"], ["second", "second"]]);
});

test("a part of a batch's response is progress for the calls that wait", async () => {
  const batcher = new Batcher("http://a.invalid", {}, async (_, init) => (init?.body ? new Response(new Uint8Array(3)) : new Promise<Response>(() => {})));
  let progressCount = 0;
  const calls = [1, 2, 3].map(() => batcher.sendAttempt("/v1/key?key=a", buildAttempt(), () => progressCount++));
  await assert.rejects(calls[2]!, /lacks 1 of its 1 results/);
  assert.equal(progressCount, 1);
});
