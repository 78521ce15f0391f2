import type { Check } from "./types.js";

/** The base class of failed requests. Invalid arguments throw TypeError or RangeError. */
export class CertkvError extends Error {
  override name = "CertkvError";
}

/** A gateway answered with an error status. */
export class ApiError extends CertkvError {
  override name = "ApiError";

  constructor(
    readonly status: number,
    readonly code: string,
    message: string,
    readonly requestId: string | null,
    /** Whether every attempt of the write has this result. */
    readonly isStoredResult = false,
  ) {
    super(`${message} (status ${status}, code ${code})`);
  }
}

/** The condition of a write did not hold, and nothing changed. */
export class PreconditionFailedError extends ApiError {
  override name = "PreconditionFailedError";
  /** The checks of an atomic write that did not hold. */
  failedChecks: Check[] = [];
}

/** The key still has the version in `ifNotVersion`. */
export class NotModifiedError extends CertkvError {
  override name = "NotModifiedError";
}

/** No attempt succeeded within the retry timeout, and nothing changed. `cause` is the last failure. */
export class UnavailableError extends CertkvError {
  override name = "UnavailableError";
}

/** The write may have taken effect, or still may. A repetition with `retryToken` has no second effect. */
export class OutcomeUnknownError extends CertkvError {
  override name = "OutcomeUnknownError";
  /** Whether the write's deadline has passed and the store has no result, so that no repetition can succeed. */
  readonly isFinal: boolean;

  constructor(
    readonly idempotencyKey: string,
    cause: unknown,
    readonly retryToken: string,
  ) {
    super(`the outcome of the write is unknown: ${String(cause)}`, { cause });
    this.isFinal = cause instanceof ApiError && cause.code === "deadline_expired";
  }
}

/** The received bytes do not match their hash. It is retried, and is the `cause` of an UnavailableError if it persists. */
export class HashMismatchError extends CertkvError {
  override name = "HashMismatchError";
}
