const POSITION_COUNT = 65_536;
const RENEWAL_AGE_MS = 10_000;
const AVOIDANCE_MS = 10_000;

/** The gateways that have failed for some client of a pool. */
export class GatewayHealth {
  readonly #avoidedUntilMs = new Map<number, number>();

  /** Lets only one call probe a gateway after its avoidance. */
  tryUse(endpointIndex: number): boolean {
    const avoidedUntilMs = this.#avoidedUntilMs.get(endpointIndex);
    if (avoidedUntilMs === undefined || performance.now() < avoidedUntilMs) {
      return avoidedUntilMs === undefined;
    }
    this.recordAttempt(endpointIndex, true);
    return true;
  }

  recordAttempt(endpointIndex: number, isGatewayFault: boolean): void {
    if (isGatewayFault) {
      this.#avoidedUntilMs.set(endpointIndex, performance.now() + AVOIDANCE_MS);
    } else {
      this.#avoidedUntilMs.delete(endpointIndex);
    }
  }
}

/**
 * Selects a client's gateways. It keeps to one, in the part of the sorted endpoints that the store names for the
 * tenant, so that clients with equal lists share the gateways' caches. No answer depends on it.
 */
export class GatewaySelector {
  readonly #endpointCount: number;
  readonly #health: GatewayHealth | undefined;
  /** Spreads clients over their range. */
  readonly #fraction = Math.random();
  #position = Math.floor(this.#fraction * POSITION_COUNT);
  #receivedAtMs = -Infinity;
  /** The rank of the gateway that gets first attempts; 0 is the preferred one. */
  #rank = 0;
  #nextProbeAtMs = 0;

  constructor(endpointCount: number, health?: GatewayHealth) {
    this.#endpointCount = endpointCount;
    this.#health = health;
  }

  /** Skips the gateways that have failed for other clients, unless all have. */
  chooseFirstRank(): number {
    const ownRank = this.#chooseOwnRank();
    for (let offset = 0; this.#health && offset < this.#endpointCount; offset++) {
      const rank = (ownRank + offset) % this.#endpointCount;
      if (this.#health.tryUse(this.getEndpointIndex(rank))) {
        return rank;
      }
    }
    return ownRank;
  }

  /** Lets only one call probe the preferred gateway after a failure, since it may still be silent. */
  #chooseOwnRank(): number {
    if (this.#rank === 0 || performance.now() < this.#nextProbeAtMs) {
      return this.#rank;
    }
    this.#nextProbeAtMs = performance.now() + AVOIDANCE_MS;
    return 0;
  }

  /** Returns the rank of the next attempt. */
  recordFailure(rank: number): number {
    this.#nextProbeAtMs = performance.now() + AVOIDANCE_MS;
    return (this.#rank = (rank + 1) % this.#endpointCount);
  }

  recordSuccess(rank: number): void {
    if (rank === 0) {
      this.#rank = 0;
    }
  }

  /** The ranks above 0 differ between tenants, so that those of a failed gateway spread over all others. */
  getEndpointIndex(rank: number): number {
    const count = this.#endpointCount;
    const preferred = Math.floor((this.#position * count) / POSITION_COUNT);
    return rank === 0 ? preferred : (preferred + 1 + ((this.#position + rank - 1) % (count - 1))) % count;
  }

  requestRenewal(headers: Headers): void {
    if (this.#endpointCount > 1 && performance.now() - this.#receivedAtMs >= RENEWAL_AGE_MS) {
      headers.set("X-Renew-Affinity", "1");
    }
  }

  recordResponse(headers: Headers): void {
    const match = /^(\d+)\/(\d+)$/.exec(headers.get("X-Affinity") ?? "");
    const [start, width] = [Number(match?.[1]), Number(match?.[2])];
    if (width > 0 && start + width <= POSITION_COUNT) {
      this.#position = start + Math.floor(this.#fraction * width);
      this.#receivedAtMs = performance.now();
    }
  }
}
