import { NO_DEADLINE } from "./deadline.js";

/** Makes a gateway permit the write for as long as the first call's result is certain to be retained. */
const REPEATED_CALL_SUFFIX = ";repeated";
/** Exceeds the 60 s within which a caller may repeat a call by its idempotency key alone. */
const RETENTION_MS = 120_000;

/** What all attempts of a write share. A repetition keeps the deadline, so it is refused once the first result may be gone. */
export interface WriteIdentity {
  idempotencyKey: string;
  deadline: string;
}

export function encodeRetryToken({ idempotencyKey, deadline }: WriteIdentity): string {
  return encodeURIComponent(JSON.stringify([idempotencyKey, deadline.replace(REPEATED_CALL_SUFFIX, "")]));
}

/** Returns the identity for the repetition. */
export function decodeRetryToken(token: string): WriteIdentity {
  let parts: unknown;
  try {
    parts = JSON.parse(decodeURIComponent(token));
  } catch {
    parts = null;
  }
  if (!Array.isArray(parts) || parts.length !== 2 || !parts.every((part) => part && typeof part === "string")) {
    throw new TypeError(`retryToken is ${JSON.stringify(token)}; expected the whole token of an OutcomeUnknownError`);
  }
  const [idempotencyKey, deadline] = parts as [string, string];
  return { idempotencyKey, deadline: deadline === NO_DEADLINE ? deadline : deadline + REPEATED_CALL_SUFFIX };
}

/** Has the tokens of recent unknown outcomes, so that a repetition by idempotency key is safe however long the first call took. */
export class UnknownCalls {
  /** Oldest first. */
  readonly #calls = new Map<string, { retryToken: string; failedAtMs: number }>();

  addCall(target: string, idempotencyKey: string, retryToken: string): void {
    const id = `${target} ${idempotencyKey}`;
    this.#calls.delete(id);
    this.#calls.set(id, { retryToken, failedAtMs: performance.now() });
  }

  findToken(target: string, idempotencyKey: string): string | undefined {
    for (const [id, { failedAtMs }] of this.#calls) {
      if (performance.now() - failedAtMs <= RETENTION_MS) {
        break;
      }
      this.#calls.delete(id);
    }
    return this.#calls.get(`${target} ${idempotencyKey}`)?.retryToken;
  }
}
