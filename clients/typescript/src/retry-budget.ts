/** The budget gains a retry for every CALLS_PER_RETRY calls, and MIN_RETRIES_PER_SECOND, up to MAX_RETRY_BURST. */
const CALLS_PER_RETRY = 10;
const MIN_RETRIES_PER_SECOND = 10;
const MAX_RETRY_BURST = 200;

/** Limits the retries after refusals for overload, which would otherwise multiply it. */
export class RetryBudget {
  #available = MAX_RETRY_BURST;
  #updatedAtMs = performance.now();

  recordCall(): void {
    this.#addRetries(1 / CALLS_PER_RETRY);
  }

  tryTake(): boolean {
    const nowMs = performance.now();
    this.#addRetries((MIN_RETRIES_PER_SECOND * (nowMs - this.#updatedAtMs)) / 1000);
    this.#updatedAtMs = nowMs;
    if (this.#available < 1) {
      return false;
    }
    this.#available--;
    return true;
  }

  #addRetries(count: number): void {
    this.#available = Math.min(this.#available + count, MAX_RETRY_BURST);
  }
}
