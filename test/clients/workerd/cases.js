// A Worker that uses only its KV binding. GET /NAME runs one case, and returns its result or its error.
import { createStorage } from "unstorage";
import createDriver from "unstorage/drivers/cloudflare-kv-binding";

const readStream = (stream) => new Response(stream).text();
const createStream = (text) => new ReadableStream({ start(controller) { controller.enqueue(new TextEncoder().encode(text)); controller.close(); } });
const UNUSUAL_KEYS = ["a/b c+d?e#f%g&h=ü😀", "a/../b", "/leading", "a//b", "bulk/get", "line\nbreak", "~!*'();:@$,[]"];

const CASES = {
  put_text: (kv) => kv.put("greeting", "hello"),
  get_text: (kv) => kv.get("greeting"),
  get_absent: (kv) => kv.get("absent"),
  put_options: (kv) => kv.put("user:1", '{"id":1}', { expirationTtl: 3600, metadata: { name: "Zoë 😀", visit_count: 3 } }),
  put_expiration: (kv) => kv.put("user:2", '{"id":2}', { expiration: 2000000000 }),
  put_both_expiries: (kv) => kv.put("both", "x", { expiration: 2000000000, expirationTtl: 60 }),
  put_negative_ttl: (kv) => kv.put("negative", "x", { expirationTtl: -1 }),
  put_null_metadata: (kv) => kv.put("null-metadata", "x", { metadata: null }),
  put_bytes: (kv) => kv.put("bytes", new Uint8Array([0, 255, 128])),
  put_stream: (kv) => kv.put("stream", createStream("streamed")),
  put_empty: async (kv) => { await kv.put("empty", ""); return kv.get("empty"); },
  get_bytes: async (kv) => [...new Uint8Array(await kv.get("bytes", "arrayBuffer"))],
  get_stream: async (kv) => readStream(await kv.get("stream", "stream")),
  get_cache_ttl: (kv) => kv.get("user:1", { type: "json", cacheTtl: 300 }),
  get_with_metadata: (kv) => kv.getWithMetadata("user:1", "json"),
  bulk_get: async (kv) => [...(await kv.get(["greeting", "absent"]))],
  bulk_get_with_metadata: async (kv) => [...(await kv.getWithMetadata(["user:1", "user:2", "absent"], { type: "json", cacheTtl: 60 }))],
  bulk_get_numeric_keys: async (kv) => { await kv.put("42", "answer"); return [...(await kv.get(["42", "greeting"]))]; },
  bulk_get_invalid_json: async (kv) => [...(await kv.get(["greeting"], "json"))],
  bulk_get_101_keys: async (kv) => (await kv.get(Array.from({ length: 101 }, (_, index) => `k${index}`))).size,
  list_pages: async (kv) => { const first = await kv.list({ prefix: "user:", limit: 1 }); return [first, await kv.list({ prefix: "user:", cursor: first.cursor })]; },
  list_prefix_with_space: async (kv) => { await kv.put("a b+c", "x"); return (await kv.list({ prefix: "a b+" })).keys; },
  list_default: async (kv) => (await kv.list()).list_complete,
  list_limit_1001: async (kv) => (await kv.list({ limit: 1001 })).list_complete,
  unusual_keys: async (kv) => { const failedKeys = []; for (const key of UNUSUAL_KEYS) { await kv.put(key, key); if ((await kv.get(key)) !== key) failedKeys.push(key); await kv.delete(key); if ((await kv.get(key)) !== null) failedKeys.push(key); } return failedKeys; },
  put_key_of_513_bytes: (kv) => kv.put("k".repeat(513), "x"),
  put_large_metadata: (kv) => kv.put("metadata", "x", { metadata: "m".repeat(1100) }),
  put_failing_stream: async (kv) => {
    let chunkCount = 0;
    const stream = new ReadableStream({ async pull(controller) { await scheduler.wait(50); if (chunkCount++) controller.error(new Error("source failed")); else controller.enqueue(new Uint8Array(10)); } });
    const putResult = await kv.put("partial", stream).then(() => "stored", (error) => error.message);
    await scheduler.wait(300);
    return [putResult, await kv.get("partial")];
  },
  put_25_mib: async (kv) => { await kv.put("large", new Uint8Array(25 << 20)); const size = (await kv.get("large", "arrayBuffer")).byteLength; await kv.delete("large"); return size; },
  delete_key: (kv) => kv.delete("greeting"),
  delete_absent: (kv) => kv.delete("absent"),
  cache_status: async (kv) => {
    const getCached = async () => Object.values(await kv.getWithMetadata("cached", { cacheTtl: 60 }));
    await kv.put("cached", "first");
    const missed = await getCached();
    let repeated = await getCached();
    for (let count = 0; count < 100 && repeated[2] !== "HIT"; count++) repeated = await getCached(); // A busy machine may outlast the token's confirmation.
    await kv.put("cached", "second");
    return [missed, repeated, await getCached()];
  },
  metadata_characters: async (kv) => { await kv.put("characters", "x", { metadata: "\n\u0000\u2028é😀" }); return (await kv.getWithMetadata("characters")).metadata; },
  metadata_delete_character: async (kv) => { await kv.put("characters", "x", { metadata: "\x7f" }); return (await kv.getWithMetadata("characters")).metadata; },
  error_with_unusual_key: async (kv) => { await kv.put("Zoë\r\nA: b", "text"); return kv.get(["Zoë\r\nA: b"], "json"); },
  refused_large_put: (kv) => kv.put("refused", new Uint8Array(25 << 20), { expirationTtl: -1 }),
  oversized_put: (kv) => kv.put("refused", new Uint8Array((25 << 20) + 1)),
  oversized_header: (kv) => kv.put("refused", new Uint8Array(2 << 20), { metadata: "m".repeat(20_000) }),
  unstorage: async (kv) => {
    const storage = createStorage({ driver: createDriver({ binding: kv, base: "app" }) });
    const results = [await storage.hasItem("user:1"), await storage.getItem("user:1")];
    await storage.setItem("user:1", { name: "Zoë", scores: [1, 2] });
    await storage.setItem("user:2", "text", { ttl: 600 });
    await storage.setItem("other", 7);
    results.push(await storage.hasItem("user:1"), await storage.getItem("user:1"), await storage.getKeys("user"));
    results.push((await kv.list({ prefix: "app:user:2" })).keys[0].expiration > Date.now() / 1000);
    await storage.removeItem("user:1");
    results.push(await storage.getKeys());
    await storage.clear();
    return [...results, await storage.getKeys()];
  },
};

export default {
  async fetch(request, env) {
    try {
      return Response.json({ result: (await CASES[new URL(request.url).pathname.slice(1)](env.KV)) ?? null });
    } catch (error) {
      return Response.json({ error: error.message });
    }
  },
};
