import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex } from "@noble/hashes/utils.js";

import { CertkvError, HashMismatchError } from "./errors.js";
import { Transport } from "./transport.js";
import type { ClientOptions, Entry, Head, KeyInfo, ListOptions, ListPage, PutOptions, PutResult, RequestOptions, Value, WriteOptions } from "./types.js";

const MAX_VALUE_BYTES = 25 * 2 ** 20;

interface PutResultJson {
  version: string;
  hash: string;
  size: number;
  expires_at: number | null;
}

interface ListPageJson<Metadata> {
  keys: (PutResultJson & { key: string; metadata?: Metadata | null })[];
  cursor: string | null;
}

/** A client for one tenant. Calls may run concurrently. */
export class Client {
  readonly #transport: Transport;

  constructor(options: ClientOptions) {
    this.#transport = new Transport(options);
  }

  /** Returns the value after checking it against its hash, or null if the key is absent. */
  async get<Metadata = unknown>(key: string, options: RequestOptions = {}): Promise<Entry<Metadata> | null> {
    return this.#transport.sendCall<Entry<Metadata> | null>({
      method: "GET",
      target: buildKeyTarget(key),
      signal: options.signal,
      handleAbsent: () => null,
      readResponse: async (response) => {
        const value = new Uint8Array(await response.arrayBuffer());
        const head = parseHead<Metadata>(key, response.headers);
        const actualHash = computeHash(value);
        if (actualHash !== head.hash) {
          throw new HashMismatchError(`${value.length} bytes of key ${JSON.stringify(key)} have hash ${actualHash}; expected ${head.hash}`);
        }
        return { ...head, size: value.length, value };
      },
    });
  }

  /** Returns the value as UTF-8 text, or null if the key is absent. Invalid UTF-8 throws TypeError. */
  async getText(key: string, options: RequestOptions = {}): Promise<string | null> {
    const entry = await this.get(key, options);
    return entry && new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(entry.value);
  }

  /** Returns everything but the value, or null if the key is absent. */
  async head<Metadata = unknown>(key: string, options: RequestOptions = {}): Promise<Head<Metadata> | null> {
    return this.#transport.sendCall<Head<Metadata> | null>({
      method: "HEAD",
      target: buildKeyTarget(key),
      signal: options.signal,
      handleAbsent: () => null,
      readResponse: async (response) => parseHead(key, response.headers),
    });
  }

  /** Replaces the key's value, content type, metadata and expiry together. */
  async put(key: string, value: Value, options: PutOptions = {}): Promise<PutResult> {
    const expiresAt = options.expiresAt && Math.ceil(options.expiresAt.getTime() / 1000);
    const target = buildKeyTarget(key, { ttl: options.ttlSeconds, expires_at: expiresAt });
    const body = copyValue(value);
    const headers = buildWriteHeaders(options);
    headers.set("X-Content-Hash", computeHash(body));
    if (options.contentType !== undefined) {
      headers.set("Content-Type", options.contentType);
    }
    if (options.metadata !== undefined && options.metadata !== null) {
      headers.set("X-Metadata", stringifyAsAscii(options.metadata));
    }
    const readResponse = async (response: Response) => parsePutResult((await response.json()) as PutResultJson);
    return this.#transport.sendCall({ method: "PUT", target, headers, body, signal: options.signal, readResponse });
  }

  /** Succeeds for an absent key too. */
  async delete(key: string, options: WriteOptions = {}): Promise<void> {
    const headers = buildWriteHeaders(options);
    return this.#transport.sendCall({ method: "DELETE", target: buildKeyTarget(key), headers, signal: options.signal, readResponse: async () => {} });
  }

  /** Yields, in byte order and exactly once, every key that exists for the whole scan. */
  async *list<Metadata = unknown>(options: ListOptions = {}): AsyncGenerator<KeyInfo<Metadata>, void> {
    let page = await this.listPage<Metadata>(options);
    yield* page.keys;
    while (page.cursor !== null) {
      page = await this.listPage<Metadata>({ ...options, cursor: page.cursor });
      yield* page.keys;
    }
  }

  /** Returns one page of a scan. */
  async listPage<Metadata = unknown>(options: ListOptions = {}): Promise<ListPage<Metadata>> {
    const { prefix, cursor, pageSize, startAfter, signal } = options;
    const query = buildQuery({ prefix, cursor, limit: pageSize, start_after: cursor ? undefined : startAfter });
    const readResponse = async (response: Response) => {
      const page = (await response.json()) as ListPageJson<Metadata>;
      return { keys: page.keys.map((item) => ({ key: item.key, ...parsePutResult(item), metadata: item.metadata ?? null })), cursor: page.cursor ?? null };
    };
    return this.#transport.sendCall({ method: "GET", target: `/v1/keys?${query}`, signal, readResponse });
  }
}

type QueryParameters = Record<string, string | number | undefined>;

/** The key travels in the query, because URL parsers and proxies rewrite paths such as "." and "a/../b". */
function buildKeyTarget(key: string, parameters: QueryParameters = {}): string {
  if (typeof key !== "string" || key === "") {
    throw new TypeError(`key is ${JSON.stringify(key)}; expected a string that is not empty`);
  }
  return `/v1/key?${buildQuery({ key, ...parameters })}`;
}

function buildQuery(parameters: QueryParameters): string {
  const fields: string[] = [];
  for (const [name, value] of Object.entries(parameters)) {
    if (value === undefined) {
      continue;
    }
    // URLSearchParams would substitute U+FFFD, and so name another key.
    if (/\p{Surrogate}/u.test(String(value))) {
      throw new TypeError(`${name} is ${JSON.stringify(value)}; an unpaired surrogate has no UTF-8 form`);
    }
    fields.push(`${name}=${encodeURIComponent(value)}`);
  }
  return fields.join("&");
}

function buildWriteHeaders(options: WriteOptions): Headers {
  const headers = new Headers({ "Idempotency-Key": options.idempotencyKey || crypto.randomUUID() });
  if (options.ifVersion !== undefined) {
    headers.set("If-Match", `"${options.ifVersion}"`);
  }
  if (options.ifAbsent) {
    headers.set("If-None-Match", "*");
  }
  return headers;
}

/** Copies, so that every retry sends the same bytes even if the caller reuses its buffer. */
function copyValue(value: Value): Uint8Array<ArrayBuffer> {
  if (typeof value !== "string" && !(value instanceof Uint8Array) && !(value instanceof ArrayBuffer)) {
    throw new TypeError(`value has type ${typeof value}; expected a string, Uint8Array or ArrayBuffer`);
  }
  const bytes = typeof value === "string" ? new TextEncoder().encode(value) : new Uint8Array(value instanceof ArrayBuffer ? value.slice(0) : value);
  // A gateway refuses before the upload ends, which fetch may report as a network error with an unknown outcome.
  if (bytes.length > MAX_VALUE_BYTES) {
    throw new RangeError(`value is ${bytes.length} bytes; the limit is ${MAX_VALUE_BYTES}`);
  }
  return bytes;
}

function computeHash(bytes: Uint8Array): string {
  return bytesToHex(blake3(bytes));
}

/** Runtimes disagree on the encoding of non-ASCII header values. */
function stringifyAsAscii(metadata: unknown): string {
  return JSON.stringify(metadata).replace(/[\u007f-\uffff]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

function parsePutResult(result: PutResultJson): PutResult {
  return { version: result.version, hash: result.hash, size: result.size, expiresAt: parseExpiry(result.expires_at) };
}

function parseExpiry(unixSeconds: number | string | null): Date | null {
  return unixSeconds ? new Date(1000 * Number(unixSeconds)) : null;
}

function parseHead<Metadata>(key: string, headers: Headers): Head<Metadata> {
  const version = headers.get("ETag")?.match(/"(\d+)"/)?.[1];
  const hash = headers.get("X-Content-Hash");
  if (version === undefined || hash === null) {
    throw new CertkvError(`the response for key ${JSON.stringify(key)} lacks ETag or X-Content-Hash`);
  }
  return {
    key,
    version,
    hash,
    size: Number(headers.get("Content-Length")),
    expiresAt: parseExpiry(headers.get("X-Expires-At")),
    contentType: headers.get("Content-Type"),
    metadata: JSON.parse(headers.get("X-Metadata") ?? "null") as Metadata | null,
  };
}
