import { GatewayHealth } from "./affinity.js";
import { Client } from "./client.js";
import { checkRange, parseEndpoints } from "./transport.js";
import type { PoolOptions } from "./types.js";

const DEFAULT_MAX_CLIENT_COUNT = 50_000;

/**
 * The clients of a program that acts for many tenants. It keeps each tenant's client, with its write deadline and its
 * gateway, and what one client learns about a failed gateway spares the others.
 */
export class Pool {
  readonly #options: PoolOptions;
  readonly #maxClientCount: number;
  readonly #health = new GatewayHealth();
  /** The least recently used client comes first. */
  readonly #clients = new Map<string, Client>();

  constructor(options: PoolOptions) {
    this.#options = { ...options, endpoints: parseEndpoints(options.endpoints) };
    this.#maxClientCount = checkRange("maxClientCount", options.maxClientCount ?? DEFAULT_MAX_CLIENT_COUNT, 1, Infinity);
  }

  /** Returns the client of a tenant's own token. */
  forToken(token: string): Client {
    return this.#getClient(`token ${token}`, () => new Client({ ...this.#options, token }, this.#health));
  }

  /** Returns the client of the tenant with that id. It needs the option edgeToken. */
  forTenant(tenantId: string): Client {
    const { edgeToken } = this.#options;
    if (edgeToken === undefined) {
      throw new TypeError("forTenant needs the option edgeToken; use forToken with a tenant's own token");
    }
    return this.#getClient(`id ${tenantId}`, () => new Client({ ...this.#options, token: edgeToken, tenantId: String(tenantId) }, this.#health));
  }

  #getClient(name: string, createClient: () => Client): Client {
    const client = this.#clients.get(name) ?? createClient();
    this.#clients.delete(name);
    this.#clients.set(name, client);
    if (this.#clients.size > this.#maxClientCount) {
      this.#clients.delete(this.#clients.keys().next().value!);
    }
    return client;
  }
}
