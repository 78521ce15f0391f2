import { encodeFrame, joinFrames, MAX_BATCH_BYTES, MAX_OPERATIONS, readFrames } from "./frame.js";
import type { Attempt } from "./frame.js";

/** With this many requests in flight, further operations on keys share batches. */
const MAX_DIRECT_REQUESTS = 2;
/** Bounds how long slow requests in flight delay the next batch. */
const MAX_QUEUE_DELAY_MS = 1;
/** An edge runtime drops the timers of a request that has ended, so the next call sends a batch of this age. */
const OVERDUE_AGE_MS = 50;
/** Bounds the wait for the end of a response for which no call waits, which only keeps the connection reusable. */
const END_TIMEOUT_MS = 1_000;

interface QueuedCall {
  frame: Uint8Array;
  signal: AbortSignal;
  /** Takes null if the operation had no effect, and needs a request of its own. */
  resolve: (response: Response | null) => void;
  reject: (error: unknown) => void;
  reportProgress: () => void;
}

/** Sends concurrent attempts to one gateway in batches. It never repeats one that may have taken effect. */
export class Batcher {
  readonly #endpoint: string;
  readonly #credentials: Record<string, string>;
  readonly #fetch: typeof fetch;
  /** This runtime binds I/O to the incoming request that started it. Only calls in one run of microtasks share that request. */
  readonly #isRequestScoped = globalThis.navigator?.userAgent === "Cloudflare-Workers";
  #inFlightCount = 0;
  /** An edge process has no batches. */
  #hasBatchRoute = true;
  #unsent: { calls: QueuedCall[]; byteCount: number; createdAtMs: number; timer: ReturnType<typeof setTimeout> } | null = null;

  constructor(endpoint: string, credentials: Record<string, string>, sendRequest: typeof fetch) {
    this.#endpoint = endpoint;
    this.#credentials = credentials;
    this.#fetch = sendRequest;
  }

  /** Sends a request that no batch may carry, and that later ones must not wait for. */
  sendDirectly(target: string, attempt: Attempt): Promise<Response> {
    return this.#fetch(this.#endpoint + target, attempt);
  }

  async sendAttempt(target: string, attempt: Attempt, reportProgress: () => void): Promise<Response> {
    const sendDirectly = () => this.sendDirectly(target, attempt);
    if (this.#inFlightCount < MAX_DIRECT_REQUESTS) {
      return this.#countInFlight(sendDirectly);
    }
    const frame = this.#hasBatchRoute && encodeFrame(target, attempt);
    const response = frame && (await new Promise<Response | null>((resolve, reject) => this.#enqueueCall({ frame, signal: attempt.signal, resolve, reject, reportProgress })));
    return response || sendDirectly();
  }

  async #countInFlight<Result>(sendRequest: () => Promise<Result>): Promise<Result> {
    this.#inFlightCount++;
    try {
      return await sendRequest();
    } finally {
      if (--this.#inFlightCount < MAX_DIRECT_REQUESTS && !this.#isRequestScoped) {
        this.#flushQueue();
      }
    }
  }

  #enqueueCall(call: QueuedCall): void {
    call.signal.addEventListener("abort", () => call.reject(call.signal.reason));
    if ((this.#unsent?.byteCount ?? 0) + call.frame.length > MAX_BATCH_BYTES) {
      this.#flushQueue();
    }
    if (this.#isRequestScoped && !this.#unsent) {
      queueMicrotask(() => this.#flushQueue());
    }
    const unsent = (this.#unsent ??= { calls: [], byteCount: 0, createdAtMs: performance.now(), timer: setTimeout(() => this.#flushQueue(), MAX_QUEUE_DELAY_MS) });
    unsent.byteCount += call.frame.length;
    if (unsent.calls.push(call) === MAX_OPERATIONS || performance.now() - unsent.createdAtMs > OVERDUE_AGE_MS) {
      this.#flushQueue();
    }
  }

  #flushQueue(): void {
    const calls = this.#unsent?.calls.filter((call) => !call.signal.aborted) ?? [];
    clearTimeout(this.#unsent?.timer);
    this.#unsent = null;
    if (this.#isRequestScoped && calls.length === 1) {
      calls[0]!.resolve(null);
    } else if (calls.length > 0) {
      void this.#countInFlight(() => this.#sendBatch(calls));
    }
  }

  async #sendBatch(calls: QueuedCall[]): Promise<void> {
    const waiting = new Map(calls.entries());
    const controller = new AbortController();
    let endTimer: ReturnType<typeof setTimeout> | undefined;
    const removeCall = (id: number) => {
      if (waiting.delete(id) && waiting.size === 0) {
        endTimer = setTimeout(() => controller.abort(), END_TIMEOUT_MS);
      }
    };
    calls.forEach((call, id) => call.signal.addEventListener("abort", () => removeCall(id)));
    try {
      const headers = { ...this.#credentials, "Content-Type": "application/vnd.certkv.batch" };
      const body = joinFrames(calls.map((call) => call.frame));
      const batch = await this.#fetch(`${this.#endpoint}/v1/batch`, { method: "POST", headers, body, redirect: "manual", signal: controller.signal });
      if (!batch.ok) {
        const failure = await batch.arrayBuffer();
        this.#hasBatchRoute = batch.headers.get("X-Certkv-Error") !== "path_unknown";
        // Below 500, a proxy may have refused the route or the size.
        return waiting.forEach((call) => call.resolve(batch.status < 500 ? null : new Response(failure, batch)));
      }
      const reportProgress = () => waiting.forEach((call) => call.reportProgress());
      await readFrames(batch, reportProgress, (id, response) => {
        waiting.get(id)?.resolve(response.status === 421 ? null : response);
        removeCall(id);
      });
      if (waiting.size > 0) {
        throw new Error(`the response to a batch lacks ${waiting.size} of its ${calls.length} results`);
      }
    } catch (error) {
      waiting.forEach((call) => call.reject(error));
      controller.abort();
    } finally {
      clearTimeout(endTimer);
    }
  }
}
