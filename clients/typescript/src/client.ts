import type { GatewayHealth } from "./affinity.js";
import { NotModifiedError } from "./errors.js";
import { MAX_OPERATIONS } from "./frame.js";
import { computeHash } from "./hash.js";
import { buildGetHeaders, decodeListedValue, MAX_VALUE_BYTES, parseExpiry, parseHead, readEntry } from "./read.js";
import { Resumption } from "./resume.js";
import { revertPrefix } from "./revert.js";
import type { ListedJson } from "./revert.js";
import { isAbsence, Transport } from "./transport.js";
import type { AtomicWrite, CacheOptions, ChangeOptions, ChangePage, ClientOptions, Counter, Entry, GetOptions, Head, IncrementOptions, KeyVersion, ListOptions, ListPage, ListedKey, PastOptions, PutOptions, PutResult, RenewOptions, RepetitionOptions, RequestCounts, RequestOptions, RevertOptions, RevertResult, Scope, ScopedToken, Usage, Value, WriteOptions, WriteResult } from "./types.js";

const MAX_METADATA_BYTES = 1024;
const MAX_ATOMIC_VALUE_BYTES = 1 << 20;
const MAX_WAIT_SECONDS = 300;
/** Each deleted key counts as a request. One deletion uses at most this much of the tenant's rate limit, so that the next request's retries outlast its charge. */
const MAX_CHARGE_SECONDS = 10;

interface UsageJson {
  key_count: number;
  value_bytes: number;
  history_bytes?: number;
  quota_bytes: number;
  requests_per_second: number;
}

interface PutResultJson {
  version: string;
  hash: string;
  size: number;
  expires_at: number | null;
}

interface ListPageJson<Metadata> {
  keys: (PutResultJson & { key: string; metadata?: Metadata | null; value?: string })[];
  prefixes?: string[];
  cursor: string | null;
}

interface VersionPageJson {
  versions: { version: string; hash: string | null; size: number; expires_at: number | null; is_deleted: boolean; written_at_ms: number | null; latest_written_at_ms?: number }[];
  cursor: string | null;
}

interface ChangePageJson {
  changes: { key: string; version: string; is_deleted: boolean }[];
  cursor: string;
  has_more: boolean;
}

/** A client for one tenant. Calls may run concurrently. */
export class Client {
  readonly #transport: Transport;

  /** Only a Pool passes health. */
  constructor(options: ClientOptions, health?: GatewayHealth) {
    this.#transport = new Transport(options, health);
  }

  /** Returns the value after checking it against its hash, or a range of it, or null if the key is absent. */
  async get<Metadata = unknown>(key: string, options: GetOptions = {}): Promise<Entry<Metadata> | null> {
    const resumption = new Resumption();
    const result = await this.#transport.sendCall<Entry<Metadata> | null | NotModifiedError>({
      method: "GET",
      target: buildKeyTarget(key, { wait: options.waitSeconds, cache_ttl: options.cacheTtlSeconds, as_of: formatAsOf(options.asOf) }),
      waitSeconds: options.waitSeconds,
      headers: buildGetHeaders(options),
      resumption,
      signal: options.signal,
      handleAbsent: () => null,
      readResponse: async (response, reportProgress) =>
        response.status === 304 ? new NotModifiedError(`key ${JSON.stringify(key)} has version ${options.ifNotVersion}`) : readEntry(key, response, options, resumption, reportProgress),
    });
    if (result instanceof NotModifiedError) {
      throw result;
    }
    return result;
  }

  /** Returns the entries of keys in their order, with null for an absent key. They are not of one instant. Fails if any get does. */
  async getMany<Metadata = unknown>(keys: readonly string[], options: CacheOptions = {}): Promise<(Entry<Metadata> | null)[]> {
    const entries: (Entry<Metadata> | null)[] = [];
    for (let start = 0; start < keys.length; start += MAX_OPERATIONS) {
      entries.push(...(await Promise.all(keys.slice(start, start + MAX_OPERATIONS).map((key) => this.get<Metadata>(key, options)))));
    }
    return entries;
  }

  /** Returns the value as UTF-8 text, or null if the key is absent. Invalid UTF-8 throws TypeError. */
  async getText(key: string, options: GetOptions = {}): Promise<string | null> {
    const entry = await this.get(key, options);
    return entry && new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(entry.value);
  }

  /** Returns everything but the value, or null if the key is absent. */
  async head<Metadata = unknown>(key: string, options: PastOptions = {}): Promise<Head<Metadata> | null> {
    return this.#transport.sendCall<Head<Metadata> | null>({
      method: "HEAD",
      target: buildKeyTarget(key, { as_of: formatAsOf(options.asOf) }),
      signal: options.signal,
      handleAbsent: () => null,
      readResponse: async (response) => parseHead(key, response.headers),
    });
  }

  /** Replaces the key's value, content type, metadata and expiry together. */
  async put(key: string, value: Value, options: PutOptions = {}): Promise<PutResult> {
    const target = buildKeyTarget(key, buildExpiryParameters(options));
    const body = copyValue(value);
    const headers = buildPutHeaders(options);
    headers["X-Content-Hash"] = await computeHash(body);
    const readResponse = async (response: Response) => parsePutResult((await response.json()) as PutResultJson);
    return this.#transport.sendCall({ method: "PUT", target, headers, body, signal: options.signal, retryToken: options.retryToken, readResponse });
  }

  /** Copies the value, and the content type and metadata unless options set them. Returns null if sourceKey is absent. */
  async copy(sourceKey: string, key: string, options: PutOptions & PastOptions = {}): Promise<WriteResult | null> {
    return this.#writeWithoutValue("POST", key, { from_key: sourceKey, as_of: formatAsOf(options.asOf) }, options);
  }

  /** Puts a value that one of the tenant's keys has, without an upload. Returns null if the value must be uploaded. */
  async putByHash(key: string, hash: string, options: PutOptions = {}): Promise<WriteResult | null> {
    return this.#writeWithoutValue("POST", key, { from_hash: hash }, options);
  }

  /** Gives the key a new expiry and a new version. Returns null if the key is absent. */
  async renewExpiry(key: string, options: RenewOptions): Promise<WriteResult | null> {
    return this.#writeWithoutValue("PATCH", key, {}, options);
  }

  async #writeWithoutValue(method: "POST" | "PATCH", key: string, source: QueryParameters, options: PutOptions): Promise<WriteResult | null> {
    const call = this.#transport.sendCall<WriteResult>({
      method,
      target: buildKeyTarget(key, { ...source, ...buildExpiryParameters(options) }),
      headers: buildPutHeaders(options),
      retryToken: options.retryToken,
      signal: options.signal,
      readResponse: async (response) => {
        const { version, expiresAt } = parsePutResult((await response.json()) as PutResultJson);
        return { version, expiresAt };
      },
    });
    // handleAbsent would also hide the unknown outcome of an earlier attempt.
    return call.catch((error) => (isAbsence(error) ? null : Promise.reject(error)));
  }

  /** Adds to the key's decimal 64-bit integer, which is 0 for an absent key. Another value, or an overflow, throws an ApiError with status 409. */
  async increment(key: string, delta: number | bigint = 1, options: IncrementOptions = {}): Promise<Counter> {
    if (typeof delta !== "bigint" && !Number.isSafeInteger(delta)) {
      throw new TypeError(`delta is ${delta}; expected a safe integer or a bigint`);
    }
    const readResponse = async (response: Response) => {
      // JSON.parse would round a number above 2^53.
      const { value, version } = JSON.parse((await response.text()).replace(/("value":\s*)(-?\d+)/, '$1"$2"')) as Record<"value" | "version", string>;
      return { value: BigInt(value), version };
    };
    const target = buildKeyTarget(key, { increment: String(delta), ttl: options.ttlSeconds });
    return this.#transport.sendCall({ method: "POST", target, headers: buildWriteHeaders(options), signal: options.signal, retryToken: options.retryToken, readResponse });
  }

  /** Applies all puts and deletes with one version if all checks hold. Otherwise it throws a PreconditionFailedError with failedChecks. */
  async writeAtomically({ checks, puts = [], deletes }: AtomicWrite, options: RepetitionOptions = {}): Promise<Pick<WriteResult, "version">> {
    let valueBytes = 0;
    const encodedPuts = puts.map(({ key, value, contentType, metadata, ttlSeconds }) => {
      const bytes = copyValue(value);
      if ((valueBytes += bytes.length) > MAX_ATOMIC_VALUE_BYTES) {
        throw new RangeError(`the values exceed ${MAX_ATOMIC_VALUE_BYTES} bytes together`);
      }
      const content = typeof value === "string" ? { value } : { value: encodeBase64(bytes), base64: true };
      return { key, ...content, content_type: contentType, metadata, ttl: ttlSeconds };
    });
    const body = copyValue(JSON.stringify({ checks, puts: encodedPuts, deletes }));
    const readResponse = async (response: Response) => (await response.json()) as { version: string };
    return this.#transport.sendCall({ method: "POST", target: "/v1/atomic", headers: buildWriteHeaders(options), body, signal: options.signal, retryToken: options.retryToken, readResponse });
  }

  /** Deletes the keys with the prefix, not atomically, and returns their number. An empty prefix needs `all`. */
  async deletePrefix(prefix: string, options: RequestOptions & { all?: boolean } = {}): Promise<number> {
    if (!prefix && !options.all) {
      throw new TypeError(`prefix is ${JSON.stringify(prefix)}; pass all: true to delete every key`);
    }
    const readResponse = async (response: Response) => ((await response.json()) as { deleted_count: number }).deleted_count;
    let deletedCount = 0;
    let requestsPerSecond: number | undefined;
    for (let cursor: string | null = ""; cursor !== null; ) {
      const page: ListPage = await this.listPage({ ...options, prefix, cursor });
      do {
        if (page.keys.length > MAX_CHARGE_SECONDS) {
          requestsPerSecond ??= await this.getUsage(options).then((usage) => usage.requestsPerSecond, () => 0);
        }
        const keys = page.keys.splice(0, MAX_CHARGE_SECONDS * (requestsPerSecond || Infinity));
        // A delayed attempt that named only the prefix could delete later puts.
        const body = copyValue(JSON.stringify({ delete: keys.map(({ key, version }) => ({ key, version })) }));
        deletedCount += await this.#transport.sendCall({ method: "POST", target: "/v1/keys", headers: buildWriteHeaders({}), body, signal: options.signal, readResponse });
      } while (page.keys.length > 0);
      cursor = page.cursor;
    }
    return deletedCount;
  }

  /** Succeeds for an absent key too. */
  async delete(key: string, options: WriteOptions = {}): Promise<void> {
    const headers = buildWriteHeaders(options);
    const { signal, retryToken } = options;
    return this.#transport.sendCall({ method: "DELETE", target: buildKeyTarget(key), headers, signal, retryToken, readResponse: async () => {} });
  }

  /** Yields, in byte order or its reverse, and exactly once, every key that exists for the whole scan, except those that a delimiter groups. */
  async *list<Metadata = unknown>(options: ListOptions = {}): AsyncGenerator<ListedKey<Metadata>, void> {
    let page = await this.listPage<Metadata>(options);
    yield* page.keys;
    while (page.cursor !== null) {
      page = await this.listPage<Metadata>({ ...options, cursor: page.cursor });
      yield* page.keys;
    }
  }

  /** Returns one page of a scan. */
  async listPage<Metadata = unknown>(options: ListOptions = {}): Promise<ListPage<Metadata>> {
    const { prefix, delimiter, cursor, pageSize, startAfter, start, end, reverse, values, signal } = options;
    const query = buildQuery({ prefix, delimiter, cursor, limit: pageSize, start_after: cursor ? undefined : startAfter, start, end, reverse: reverse ? "true" : undefined, values: values ? "true" : undefined, as_of: formatAsOf(options.asOf) });
    const readResponse = async (response: Response) => {
      const page = (await response.json()) as ListPageJson<Metadata>;
      const keys: ListedKey<Metadata>[] = [];
      for (const item of page.keys) {
        const listed = { key: item.key, ...parsePutResult(item), metadata: item.metadata ?? null };
        keys.push(item.value === undefined ? listed : { ...listed, value: await decodeListedValue(listed, item.value) });
      }
      return { keys, ...(page.prefixes && { prefixes: page.prefixes }), cursor: page.cursor ?? null };
    };
    return this.#transport.sendCall({ method: "GET", target: `/v1/keys?${query}`, signal, readResponse });
  }

  /** Yields the history of the key, newest first. */
  async *listVersions(key: string, options: RequestOptions = {}): AsyncGenerator<KeyVersion, void> {
    for await (const page of this.#getPages<VersionPageJson>("/v1/versions", { key }, options)) {
      for (const { version, hash, size, expires_at, is_deleted, written_at_ms, latest_written_at_ms } of page.versions) {
        const latestWrittenAt = latest_written_at_ms === undefined ? null : new Date(latest_written_at_ms);
        yield { version, hash, size, expiresAt: parseExpiry(expires_at), isDeleted: is_deleted, writtenAt: written_at_ms === null ? null : new Date(written_at_ms), latestWrittenAt };
      }
    }
  }

  /**
   * Makes the keys with the prefix what they were at asOf, by conditional writes that keep absolute expiries. It changes
   * nothing unless the history covers all of them. It is not atomic: after an error or a conflict, repeat it.
   */
  async revert(prefix: string, asOf: Date, options: RevertOptions = {}): Promise<RevertResult> {
    if (typeof prefix !== "string" || !(asOf instanceof Date)) {
      throw new TypeError(`prefix is ${JSON.stringify(prefix)} and asOf is ${asOf}; expected a string and a Date`);
    }
    return revertPrefix(this, (time) => this.#listJson({ prefix, as_of: formatAsOf(time) }, options), asOf, options);
  }

  async *#listJson(parameters: QueryParameters, options: RequestOptions): AsyncGenerator<ListedJson, undefined> {
    for await (const page of this.#getPages<ListPageJson<unknown>>("/v1/keys", parameters, options)) {
      yield* page.keys;
    }
  }

  async *#getPages<Page extends { cursor: string | null }>(path: string, parameters: QueryParameters, { signal }: RequestOptions): AsyncGenerator<Page, void> {
    for (let cursor: string | null = ""; cursor !== null; ) {
      const page: Page = await this.#transport.sendCall({ method: "GET", target: `${path}?${buildQuery({ ...parameters, cursor })}`, signal, readResponse: (response) => response.json() as Promise<Page> });
      yield page;
      cursor = page.cursor;
    }
  }

  /** Returns the next changes. An ApiError with the code cursor_expired asks for a new cursor, and then a list. */
  async getChanges(options: ChangeOptions = {}): Promise<ChangePage> {
    const { prefix, cursor, waitSeconds, pageSize, signal } = options;
    const readResponse = async (response: Response) => {
      const page = (await response.json()) as ChangePageJson;
      return { changes: page.changes.map(({ key, version, is_deleted }) => ({ key, version, isDeleted: is_deleted })), cursor: page.cursor, hasMore: page.has_more };
    };
    const target = `/v1/changes?${buildQuery({ prefix, cursor, wait: waitSeconds, limit: pageSize })}`;
    return this.#transport.sendCall({ method: "GET", target, waitSeconds, signal, readResponse });
  }

  /** Yields each page with changes after the cursor, or from now on without one. */
  async *followChanges(options: Omit<ChangeOptions, "waitSeconds"> = {}): AsyncGenerator<ChangePage, never> {
    for (const next = { ...options, waitSeconds: MAX_WAIT_SECONDS }; ; ) {
      const page = await this.getChanges(next);
      if (page.changes.length > 0) {
        yield page;
      }
      next.cursor = page.cursor;
    }
  }

  /** Returns a token that permits only scope, for a Client or the parameter access_token. It ends early if this client's token does. */
  async createScopedToken(scope: Scope, options: RequestOptions = {}): Promise<ScopedToken> {
    const { key, prefix, operations, ttlSeconds, maxBytes } = scope;
    const body = copyValue(JSON.stringify({ key, prefix, operations, ttl: ttlSeconds, max_bytes: maxBytes }));
    const readResponse = async (response: Response) => {
      const created = (await response.json()) as { token: string; expires_at: number };
      return { token: created.token, expiresAt: new Date(created.expires_at * 1000) };
    };
    return this.#transport.sendCall({ method: "POST", target: "/v1/tokens", headers: buildWriteHeaders({}), body, signal: options.signal, readResponse });
  }

  /** Returns the tenant's billed requests, keys, bytes and byte-hours since its creation. */
  async getRequestCounts(options: RequestOptions = {}): Promise<RequestCounts> {
    const readResponse = async (response: Response) => {
      type Field = "read_count" | "write_count" | "list_count" | "received_bytes" | "sent_bytes" | "read_key_count" | "written_key_count";
      const { requests, byte_hours: byteHours } = (await response.json()) as { requests: Record<Field, number>; byte_hours: number };
      return {
        readCount: requests.read_count,
        writeCount: requests.write_count,
        listCount: requests.list_count,
        receivedBytes: requests.received_bytes,
        sentBytes: requests.sent_bytes,
        readKeyCount: requests.read_key_count,
        writtenKeyCount: requests.written_key_count,
        byteHours,
      };
    };
    return this.#transport.sendCall({ method: "GET", target: "/v1/usage?requests=true", signal: options.signal, readResponse });
  }

  /** Returns what the tenant stores, and its limits. */
  async getUsage(options: RequestOptions = {}): Promise<Usage> {
    const readResponse = async (response: Response) => {
      const usage = (await response.json()) as UsageJson;
      return { keyCount: usage.key_count, valueBytes: usage.value_bytes, historyBytes: usage.history_bytes ?? 0, quotaBytes: usage.quota_bytes, requestsPerSecond: usage.requests_per_second };
    };
    return this.#transport.sendCall({ method: "GET", target: "/v1/usage", signal: options.signal, readResponse });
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
    checkUnicode(name, String(value));
    fields.push(`${name}=${encodeURIComponent(value)}`);
  }
  return fields.join("&");
}

/** An encoder would substitute U+FFFD, and so name another key or store other text. */
function checkUnicode(name: string, text: string): void {
  if (/\p{Surrogate}/u.test(text)) {
    throw new TypeError(`${name} is ${JSON.stringify(text)}; an unpaired surrogate has no UTF-8 form`);
  }
}

function formatAsOf(asOf: Date | undefined): string | undefined {
  return asOf === undefined ? undefined : (Math.max(asOf.getTime(), 0) / 1000).toFixed(3);
}

function buildExpiryParameters({ ttlSeconds, expiresAt }: PutOptions): QueryParameters {
  return { ttl: ttlSeconds, expires_at: expiresAt && Math.ceil(expiresAt.getTime() / 1000) };
}

function buildPutHeaders(options: PutOptions): Record<string, string> {
  const headers = buildWriteHeaders(options);
  if (options.contentType !== undefined) {
    checkUnicode("contentType", options.contentType);
    headers["Content-Type"] = encodeHeaderText(options.contentType);
  }
  if (options.metadata !== undefined && options.metadata !== null) {
    headers["X-Metadata"] = encodeMetadata(options.metadata);
  }
  return headers;
}

function buildWriteHeaders(options: WriteOptions): Record<string, string> {
  if (/^[ \t\r\n]+$/.test(options.idempotencyKey ?? "")) {
    throw new TypeError("idempotencyKey is blank, so it would arrive as no key");
  }
  const headers: Record<string, string> = { "Idempotency-Key": options.idempotencyKey || crypto.randomUUID() };
  if (options.ifVersion !== undefined) {
    headers["If-Match"] = `"${options.ifVersion}"`;
  }
  if (options.ifAbsent) {
    headers["If-None-Match"] = "*";
  }
  return headers;
}

/** Copies, so that every retry sends the same bytes even if the caller reuses its buffer. */
function copyValue(value: Value): Uint8Array<ArrayBuffer> {
  if (typeof value !== "string" && !(value instanceof Uint8Array) && !(value instanceof ArrayBuffer)) {
    throw new TypeError(`value has type ${typeof value}; expected a string, Uint8Array or ArrayBuffer`);
  }
  if (typeof value === "string" && /\p{Surrogate}/u.test(value)) {
    throw new TypeError("value has an unpaired surrogate, which has no UTF-8 form");
  }
  const bytes = typeof value === "string" ? new TextEncoder().encode(value) : new Uint8Array(value instanceof ArrayBuffer ? value.slice(0) : value);
  // A gateway refuses before the upload ends, which fetch may report as a network error with an unknown outcome.
  if (bytes.length > MAX_VALUE_BYTES) {
    throw new RangeError(`value is ${bytes.length} bytes; the limit is ${MAX_VALUE_BYTES}`);
  }
  return bytes;
}

function encodeBase64(bytes: Uint8Array): string {
  const chunkBytes = 8192; // Each byte is an argument of one call.
  let text = "";
  for (let start = 0; start < bytes.length; start += chunkBytes) {
    text += Reflect.apply(String.fromCharCode, null, bytes.subarray(start, start + chunkBytes));
  }
  return btoa(text);
}

/** Sends ASCII if that fits, because runtimes disagree on the encoding of other characters in a header. */
function encodeMetadata(metadata: unknown): string {
  const json = JSON.stringify(metadata);
  const storedBytes = new TextEncoder().encode(json).length;
  if (storedBytes > MAX_METADATA_BYTES) {
    throw new RangeError(`metadata is ${storedBytes} bytes; the limit is ${MAX_METADATA_BYTES}`);
  }
  const text = json.replaceAll("\u007f", "\\u007f");
  const escaped = text.replace(/[\u0080-\uffff]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`);
  return escaped.length <= MAX_METADATA_BYTES ? escaped : encodeHeaderText(text);
}

function encodeHeaderText(text: string): string {
  const bytes = new TextEncoder().encode(text);
  if (bytes.length === text.length) {
    return text;
  }
  try {
    // A runtime that accepts this character sends headers as UTF-8. The standard takes one character per byte.
    new Headers({ probe: "\u20ac" });
    return text;
  } catch {
    return String.fromCharCode(...bytes);
  }
}

function parsePutResult(result: PutResultJson): PutResult {
  return { version: result.version, hash: result.hash, size: result.size, expiresAt: parseExpiry(result.expires_at) };
}
