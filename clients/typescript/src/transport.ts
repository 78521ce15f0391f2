import { GatewaySelector } from "./affinity.js";
import type { GatewayHealth } from "./affinity.js";
import { Batcher } from "./batch.js";
import { DEADLINE_HEADER, DeadlineCache, mayReplaceDeadline, NO_DEADLINE } from "./deadline.js";
import { ApiError, OutcomeUnknownError, PreconditionFailedError, UnavailableError } from "./errors.js";
import type { Attempt } from "./frame.js";
import { decodeRetryToken, encodeRetryToken, UnknownCalls } from "./repetition.js";
import type { Resumption } from "./resume.js";
import { RetryBudget } from "./retry-budget.js";
import type { Check, ClientOptions } from "./types.js";

const DEFAULT_ATTEMPT_TIMEOUT_MS = 15_000;
const DEFAULT_RETRY_TIMEOUT_MS = 30_000;
/** A retry must arrive within the 60 s for which the store remembers an idempotency key. */
const MAX_RETRY_TIMEOUT_MS = 45_000;
const MAX_TIMER_MS = 2 ** 31 - 1;
/** A gateway drops a request after this long without being told. */
const GATEWAY_TIMEOUT_MS = 9_000;
const FIRST_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2_000;
/** A write is repeated with a new deadline this many times before that counts as a retry. */
const MAX_REPLACEMENT_COUNT = 3;
/** A larger body is not sent only to be refused. */
const MAX_REFUSED_BODY_BYTES = 64 * 1024;
/** The code of an error response that is not from a gateway. */
const FOREIGN_CODE = "unknown";

export interface Call<Result> {
  method: "GET" | "HEAD" | "PUT" | "POST" | "PATCH" | "DELETE";
  /** Path and query. */
  target: string;
  /** An Idempotency-Key header marks the call as a write. */
  headers?: Record<string, string>;
  body?: Uint8Array<ArrayBuffer>;
  signal?: AbortSignal | undefined;
  /** Makes a write the repetition of an earlier call. */
  retryToken?: string | undefined;
  /** The time for which the gateway may hold a read back. It extends the timeouts. */
  waitSeconds?: number | undefined;
  resumption?: Resumption;
  /** Returns the result for a 404 of the store. Without it, 404 is an error. */
  handleAbsent?: () => Result;
  /** Reads a response with status 2xx or 304. An exception fails the attempt, and reportProgress restarts its timeout. */
  readResponse: (response: Response, reportProgress: () => void) => Promise<Result>;
}

/** Sends calls with retries and gateway failover. */
export class Transport {
  readonly #endpoints: string[];
  /** Authorization, and X-Tenant-Id with an edge token. */
  readonly #credentials: Record<string, string>;
  readonly #health: GatewayHealth | undefined;
  readonly #attemptTimeoutMs: number;
  readonly #retryTimeoutMs: number;
  readonly #batchers: Batcher[];
  readonly #onRetry: ClientOptions["onRetry"];
  readonly #deadlines = new DeadlineCache();
  readonly #unknownCalls = new UnknownCalls();
  readonly #retryBudget = new RetryBudget();
  readonly #gateways: GatewaySelector;

  constructor(options: ClientOptions, health?: GatewayHealth) {
    this.#endpoints = parseEndpoints(options.endpoints);
    // Checked here, because the exception of Headers would quote the token.
    if (!/^[!-~]+$/.test(options.token ?? "")) {
      throw new TypeError("token is empty or contains whitespace or non-ASCII characters");
    }
    const { tenantId } = options;
    if (tenantId !== undefined && !/^[0-9a-f]{16}$/i.test(tenantId)) {
      throw new TypeError(`tenantId is ${JSON.stringify(tenantId)}; expected 16 hexadecimal digits`);
    }
    this.#credentials = { Authorization: `Bearer ${options.token}`, ...(tenantId && { "X-Tenant-Id": tenantId }) };
    this.#health = health;
    this.#attemptTimeoutMs = checkRange("attemptTimeoutMs", options.attemptTimeoutMs ?? DEFAULT_ATTEMPT_TIMEOUT_MS, 1, MAX_TIMER_MS);
    this.#retryTimeoutMs = checkRange("retryTimeoutMs", options.retryTimeoutMs ?? DEFAULT_RETRY_TIMEOUT_MS, 0, MAX_RETRY_TIMEOUT_MS);
    // Edge runtimes refuse a fetch that is called as a method of another object.
    this.#batchers = this.#endpoints.map((endpoint) => new Batcher(endpoint, this.#credentials, (input, init) => (options.fetch ?? fetch)(input, init)));
    this.#onRetry = options.onRetry;
    this.#gateways = new GatewaySelector(this.#endpoints.length, health);
  }

  async sendCall<Result>(call: Call<Result>): Promise<Result> {
    let deadline = performance.now() + this.#retryTimeoutMs;
    let idempotencyKey = call.headers?.["Idempotency-Key"] ?? null;
    const retryToken = call.retryToken ?? (idempotencyKey === null ? undefined : this.#unknownCalls.findToken(call.target, idempotencyKey));
    // An invalid header value throws here, and not inside an attempt.
    const headers = new Headers({ ...call.headers, ...this.#credentials });
    if (retryToken !== undefined) {
      const identity = decodeRetryToken(retryToken);
      idempotencyKey = identity.idempotencyKey;
      headers.set("Idempotency-Key", idempotencyKey);
      headers.set(DEADLINE_HEADER, identity.deadline);
    } else if (idempotencyKey !== null) {
      headers.set(DEADLINE_HEADER, await this.#chooseDeadline(call));
    }
    if (this.#attemptTimeoutMs < GATEWAY_TIMEOUT_MS && !call.waitSeconds) {
      headers.set("X-Timeout-Ms", String(Math.ceil(this.#attemptTimeoutMs)));
    }
    this.#retryBudget.recordCall();
    let rank = this.#gateways.chooseFirstRank();
    let mayHaveTakenEffect = retryToken !== undefined;
    for (let attemptCount = 1; ; attemptCount++) {
      call.signal?.throwIfAborted();
      const attempt = { retryAfterMs: 0 };
      const receivedLength = call.resumption?.maxLength;
      call.resumption?.setRequestHeaders(headers);
      try {
        return await this.#sendWithDeadline(() => this.#sendAttempt(call, headers, rank, attempt), headers, mayHaveTakenEffect);
      } catch (error) {
        call.signal?.throwIfAborted();
        // A download has no time limit while it progresses, and a wait may outlast the retry timeout.
        if (call.resumption?.maxLength !== receivedLength || (call.waitSeconds && attemptCount === 1)) {
          deadline = performance.now() + this.#retryTimeoutMs;
        }
        mayHaveTakenEffect ||= !isRefusal(error);
        const isRetryable = isTransient(error) || mayReplaceDeadline(error, mayHaveTakenEffect);
        if (isRetryable) {
          rank = this.#gateways.recordFailure(rank);
          await sleepFor(this.#computeDelayMs(error, attemptCount, attempt.retryAfterMs, deadline), call.signal);
          while (isOverload(error) && !call.signal?.aborted && performance.now() < deadline && !this.#retryBudget.tryTake()) {
            await sleepFor(this.#computeDelayMs(error, Infinity, 0, deadline), call.signal);
          }
        }
        // The time is read after the delay, because the process may have been suspended meanwhile.
        if (isRetryable && performance.now() < deadline) {
          this.#onRetry?.(error);
          continue;
        }
        // A retry gets the stored result of an earlier attempt, so a failed precondition or an absent source is final.
        if (idempotencyKey !== null && mayHaveTakenEffect && !(error instanceof ApiError && error.isStoredResult)) {
          throw this.#recordUnknownOutcome(call, idempotencyKey, headers, error);
        }
        throw isRetryable ? new UnavailableError(`${call.method} failed after ${attemptCount} attempts: ${String(error)}`, { cause: error }) : error;
      }
    }
  }

  #recordUnknownOutcome(call: Call<unknown>, idempotencyKey: string, headers: Headers, cause: unknown): OutcomeUnknownError {
    const retryToken = encodeRetryToken({ idempotencyKey, deadline: headers.get(DEADLINE_HEADER)! });
    this.#unknownCalls.addCall(call.target, idempotencyKey, retryToken);
    return new OutcomeUnknownError(idempotencyKey, cause, retryToken);
  }

  /** Returns the deadline of a write's first attempt. */
  async #chooseDeadline({ target, body, signal }: Call<unknown>): Promise<string> {
    if (body && body.length > MAX_REFUSED_BODY_BYTES && this.#deadlines.getDeadline() === NO_DEADLINE) {
      try {
        await this.sendCall({ method: "HEAD", target, signal, readResponse: async () => {} });
      } catch (error) {
        // The key is absent, or the write gets the refusal too, with a message that the response to HEAD lacks.
        if (!(error instanceof ApiError)) {
          throw error;
        }
      }
    }
    return this.#deadlines.getDeadline();
  }

  /** Replaces a refused deadline in headers and repeats sendAttempt, if no attempt with it may have taken effect. */
  async #sendWithDeadline<Result>(sendAttempt: () => Promise<Result>, headers: Headers, mayHaveTakenEffect: boolean): Promise<Result> {
    for (let replacementCount = 0; ; replacementCount++) {
      try {
        return await sendAttempt();
      } catch (error) {
        if (!mayReplaceDeadline(error, mayHaveTakenEffect)) {
          throw error;
        }
        headers.set(DEADLINE_HEADER, this.#deadlines.getDeadline());
        if (replacementCount === MAX_REPLACEMENT_COUNT) {
          throw error;
        }
      }
    }
  }

  /** Tries each gateway once without a delay, unless the tenant is over its limit. The delay ends by the deadline. */
  #computeDelayMs(error: unknown, attemptCount: number, retryAfterMs: number, deadline: number): number {
    const isRateLimited = error instanceof ApiError && error.status === 429;
    if (attemptCount < this.#endpoints.length && !isRateLimited) {
      return 0;
    }
    const backoffMs = Math.min(FIRST_BACKOFF_MS * 2 ** (attemptCount - 1), MAX_BACKOFF_MS) * (0.5 + Math.random() / 2);
    return Math.min(Math.max(backoffMs, retryAfterMs), Math.ceil(deadline - performance.now()) + 1);
  }

  async #sendAttempt<Result>(call: Call<Result>, headers: Headers, rank: number, attempt: { retryAfterMs: number }): Promise<Result> {
    call.signal?.throwIfAborted();
    const controller = new AbortController();
    const abortAttempt = () => controller.abort(call.signal?.reason ?? new Error(`no answer within ${this.#attemptTimeoutMs} ms`));
    let timer = setTimeout(abortAttempt, Math.min(this.#attemptTimeoutMs + 1000 * Math.max(call.waitSeconds || 0, 0), MAX_TIMER_MS));
    const reportProgress = () => {
      clearTimeout(timer);
      timer = setTimeout(abortAttempt, this.#attemptTimeoutMs);
    };
    call.signal?.addEventListener("abort", abortAttempt);
    const endpointIndex = this.#gateways.getEndpointIndex(rank);
    let isGatewayFault = true;
    try {
      const attemptHeaders = this.#deadlines.requestRenewal(headers);
      this.#gateways.requestRenewal(attemptHeaders);
      const init: Attempt = { method: call.method, headers: attemptHeaders, body: call.body ?? null, redirect: "manual", signal: controller.signal };
      const batcher = this.#batchers[endpointIndex]!;
      const response = await (call.waitSeconds === undefined ? batcher.sendAttempt(call.target, init, reportProgress) : batcher.sendDirectly(call.target, init));
      checkSender(response);
      // An overload may concern only this tenant.
      isGatewayFault = response.status >= 500 && response.headers.get("X-Certkv-Error") !== "overloaded";
      this.#deadlines.recordResponse(response.headers);
      this.#gateways.recordResponse(response.headers);
      if (!isTransientStatus(response.status)) {
        this.#gateways.recordSuccess(rank);
      }
      if (response.ok || response.status === 304) {
        return await call.readResponse(response, reportProgress);
      }
      attempt.retryAfterMs = 1000 * Number(response.headers.get("Retry-After")) || 0;
      const error = await readApiError(response);
      if (isAbsence(error) && call.handleAbsent) {
        return call.handleAbsent();
      }
      throw error;
    } finally {
      if (!call.signal?.aborted) {
        this.#health?.recordAttempt(endpointIndex, isGatewayFault);
      }
      clearTimeout(timer);
      call.signal?.removeEventListener("abort", abortAttempt);
    }
  }
}

/** Refuses a definite result that is not from a gateway, such as a proxy's maintenance page. */
function checkSender(response: Response): void {
  if ((response.ok || response.status === 304 || response.status === 412) && !response.headers.has("X-Certkv")) {
    response.body?.cancel().catch(() => {});
    throw new Error(`a response with status ${response.status} lacks the header X-Certkv, so it is not from a gateway`);
  }
}

function isOverload(error: unknown): boolean {
  return error instanceof ApiError && error.code === "overloaded";
}

function isTransient(error: unknown): boolean {
  return !(error instanceof ApiError) || isTransientStatus(error.status);
}

function isTransientStatus(status: number): boolean {
  return status === 408 || status === 429 || status >= 500;
}

/** Returns whether the attempt certainly had no effect. A proxy's 503 does not promise that. */
function isRefusal(error: unknown): boolean {
  return error instanceof ApiError && (error.status < 500 || (error.status === 503 && error.code !== FOREIGN_CODE));
}

/** A proxy's 404 says nothing about the key. */
export function isAbsence(error: unknown): boolean {
  return error instanceof ApiError && error.status === 404 && error.code !== FOREIGN_CODE;
}

async function readApiError(response: Response): Promise<ApiError> {
  const body = (await response.json().catch(() => null)) as { error?: { message?: string }; failed_checks?: Check[] } | null;
  const isStoredResult = response.status === 412 || response.headers.has("X-Result-Stored");
  const ErrorClass = response.status === 412 ? PreconditionFailedError : ApiError;
  const error = new ErrorClass(response.status, response.headers.get("X-Certkv-Error") ?? FOREIGN_CODE, body?.error?.message ?? response.statusText, response.headers.get("X-Request-Id"), isStoredResult);
  if (error instanceof PreconditionFailedError) {
    error.failedChecks = body?.failed_checks ?? [];
  }
  return error;
}

export function parseEndpoints(endpoints: ClientOptions["endpoints"]): string[] {
  const parsed = [endpoints].flat().map(parseEndpoint).sort();
  checkRange("endpoint count", parsed.length, 1, Infinity);
  return parsed;
}

function parseEndpoint(endpoint: string): string {
  if (!/^https?:\/\/[^/?#@\s]+[^?#]*$/.test(endpoint)) {
    throw new TypeError(`endpoint is ${JSON.stringify(endpoint)}; expected an http or https URL without credentials or a query`);
  }
  return new URL(endpoint).href.replace(/\/+$/, "");
}

export function checkRange(name: string, actual: number, minimum: number, maximum: number): number {
  if (!(actual >= minimum && actual <= maximum)) {
    throw new RangeError(`${name} is ${actual}; expected ${minimum} to ${maximum}`);
  }
  return actual;
}

/** Resolves early if signal is aborted. */
async function sleepFor(durationMs: number, signal: AbortSignal | undefined): Promise<void> {
  if (durationMs <= 0) {
    return;
  }
  await new Promise<void>((resolve) => {
    const finishSleep = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishSleep);
      resolve();
    };
    const timer = setTimeout(finishSleep, durationMs);
    signal?.addEventListener("abort", finishSleep);
  });
}
