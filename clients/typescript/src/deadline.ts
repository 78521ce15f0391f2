import { ApiError } from "./errors.js";

export const DEADLINE_HEADER = "X-Write-Deadline";
/** Makes a gateway refuse the write and issue a deadline. */
export const NO_DEADLINE = "none";

const RENEWAL_AGE_MS = 5_000;
/** Leaves the longest retry timeout and one more attempt of a deadline's 89 s. */
const MAX_AGE_MS = 20_000;

/**
 * Holds the last deadline that a gateway issued. The store enforces a deadline, so this runtime's clock decides
 * only whether a write needs an extra round trip.
 */
export class DeadlineCache {
  #deadline = NO_DEADLINE;
  #receivedAtMs = -Infinity;

  getDeadline(): string {
    return performance.now() - this.#receivedAtMs < MAX_AGE_MS ? this.#deadline : NO_DEADLINE;
  }

  /** Returns the headers of one attempt, which ask for a new deadline if one is due. */
  requestRenewal(callHeaders: Headers): Headers {
    const headers = new Headers(callHeaders);
    if (performance.now() - this.#receivedAtMs >= RENEWAL_AGE_MS) {
      headers.set("X-Renew-Deadline", "1");
    }
    return headers;
  }

  recordResponse(headers: Headers): void {
    const deadline = headers.get(DEADLINE_HEADER);
    if (deadline) {
      this.#deadline = deadline;
      this.#receivedAtMs = performance.now();
    }
  }
}

/** Returns whether error refuses a deadline with which no attempt may have taken effect. */
export function mayReplaceDeadline(error: unknown, mayHaveTakenEffect: boolean): boolean {
  return error instanceof ApiError && (error.code === "deadline_required" || (error.code === "deadline_expired" && !mayHaveTakenEffect));
}
