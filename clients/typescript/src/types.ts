export interface ClientOptions {
  /** Base URLs of gateways. The client stays with one until a request to it fails. */
  endpoints: string | readonly string[];
  /** The tenant's token, or with tenantId an edge token. */
  token: string;
  /** The tenant for which an edge token acts: 16 hexadecimal digits. */
  tenantId?: string;
  /** Limit for one attempt, including its upload. Each part of a value that arrives restarts it. Default 15,000. */
  attemptTimeoutMs?: number;
  /** No attempt starts later than this after the first. Default 30,000; at most 45,000; 0 disables retries. */
  retryTimeoutMs?: number;
  /** Receives the error of each attempt that is repeated. */
  onRetry?: (error: unknown) => void;
  /** Replaces the global fetch. */
  fetch?: typeof fetch;
}

export interface PoolOptions extends Omit<ClientOptions, "token" | "tenantId"> {
  /** The token of forTenant. */
  edgeToken?: string;
  /** Beyond this many clients, the least recently used one is dropped. Default 50,000. */
  maxClientCount?: number;
}

export interface RequestOptions {
  /** Cancels the call. A cancelled write may still take effect. */
  signal?: AbortSignal;
}

export interface PastOptions extends RequestOptions {
  /** Reads the keys of that time from the tenant's history. Outside of it, an ApiError has the code history_unavailable. */
  asOf?: Date;
}

export interface CacheOptions extends PastOptions {
  /** Lets an edge process answer with a value that was current this many whole seconds ago. A gateway returns the latest. */
  cacheTtlSeconds?: number;
}

export interface GetOptions extends CacheOptions {
  /** Throws NotModifiedError if the key has this version. */
  ifNotVersion?: string;
  /** Waits up to this long, at most 300, until the key no longer has `ifNotVersion`, or without that until it exists. */
  waitSeconds?: number;
  /** The first byte to read. The client cannot verify a range; the gateway verifies the whole value first. */
  offset?: number;
  /** The most bytes to read, 1 or more. Default: the rest. */
  length?: number;
}

export interface WriteOptions extends RequestOptions {
  /** Write only if the key has this version. */
  ifVersion?: string;
  /** Write only if the key is absent. */
  ifAbsent?: boolean;
  /**
   * The write takes effect once if this client repeats it within 60 s of an OutcomeUnknownError, or any client within
   * 60 s of its start. Default: random for each call.
   */
  idempotencyKey?: string;
  /** From the last OutcomeUnknownError of the same write. Repeats it in any process and at any time without a second effect. */
  retryToken?: string;
}

export interface PutOptions extends WriteOptions {
  contentType?: string;
  /** Any JSON value of up to 1,024 bytes. */
  metadata?: unknown;
  ttlSeconds?: number;
  /** Rounded up to a whole second. */
  expiresAt?: Date;
}

export interface ListOptions extends PastOptions {
  prefix?: string;
  /** Omits the keys that contain this after the prefix. listPage returns their common prefixes instead. */
  delimiter?: string;
  /** Only keys after this one in byte order. */
  startAfter?: string;
  /** The lowest key, in either order. */
  start?: string;
  /** Only keys below this one, in either order. */
  end?: string;
  /** Lists in descending order. It excludes startAfter. */
  reverse?: boolean;
  /** Adds each value of up to 32 KiB. Each counts as a read, and a page may be short. */
  values?: boolean;
  /** Keys per request, from 1 to 1,000. */
  pageSize?: number;
  /** Continues from a page of an earlier listPage call with the same options. */
  cursor?: string;
}

/** A string is stored as UTF-8. */
export type Value = string | Uint8Array | ArrayBuffer;

export interface PutResult {
  /** A decimal integer that increases with each write of the key. It may exceed Number.MAX_SAFE_INTEGER. */
  version: string;
  /** BLAKE3-256 of the value, in hex. */
  hash: string;
  size: number;
  expiresAt: Date | null;
}

/** The result of a write without an upload. */
export type WriteResult = Pick<PutResult, "version" | "expiresAt">;

/** The options that make a write repeatable. */
export type RepetitionOptions = Omit<WriteOptions, "ifVersion" | "ifAbsent">;

export interface IncrementOptions extends RepetitionOptions {
  /** Applies only if the increment creates the key. */
  ttlSeconds?: number;
}

/** A key's state directly after an increment. */
export interface Counter {
  value: bigint;
  version: string;
}

/** Requires that the key has this version, or with null that it is absent. */
export interface Check {
  key: string;
  version: string | null;
}

export interface AtomicPut extends Pick<PutOptions, "contentType" | "metadata" | "ttlSeconds"> {
  key: string;
  value: Value;
}

/** Has up to 100 keys, and values of up to 1 MiB together. */
export interface AtomicWrite {
  checks?: Check[];
  puts?: AtomicPut[];
  deletes?: string[];
}

/** Needs ttlSeconds or expiresAt. */
export type RenewOptions = Omit<PutOptions, "contentType" | "metadata" | "ifAbsent">;

/** Metadata is the caller's claim about the stored JSON; the client does not validate it. */
export interface KeyInfo<Metadata = unknown> extends PutResult {
  key: string;
  metadata: Metadata | null;
}

export interface Head<Metadata = unknown> extends KeyInfo<Metadata> {
  contentType: string | null;
}

export interface Entry<Metadata = unknown> extends Head<Metadata> {
  /** The whole value, or the requested range. `size` and `hash` describe the whole value. */
  value: Uint8Array;
}

export interface ListedKey<Metadata = unknown> extends KeyInfo<Metadata> {
  /** Present with the option `values`, unless it exceeds 32 KiB. It was checked against its hash. */
  value?: Uint8Array;
}

export interface ListPage<Metadata = unknown> {
  keys: ListedKey<Metadata>[];
  /** Present with a delimiter. Each ends with it. */
  prefixes?: string[];
  /** Null when the scan is complete. */
  cursor: string | null;
}

/** One key, or all keys with a prefix. */
export type Scope = ({ key: string; prefix?: never } | { prefix: string; key?: never }) & {
  operations: readonly ("read" | "write" | "delete" | "list")[];
  /** Default 600; at most 604,800. */
  ttlSeconds?: number;
  /** Bounds each value that the token writes. */
  maxBytes?: number;
};

export interface ScopedToken {
  token: string;
  expiresAt: Date;
}

/** A limit of 0 means none. */
export interface Usage {
  keyCount: number;
  valueBytes: number;
  historyBytes: number;
  quotaBytes: number;
  requestsPerSecond: number;
}

export interface RequestCounts {
  readCount: number;
  writeCount: number;
  listCount: number;
  receivedBytes: number;
  sentBytes: number;
  /** `readCount` with a bulk request counted once for each key. */
  readKeyCount: number;
  /** `writeCount` with a bulk request counted once for each key. */
  writtenKeyCount: number;
  /** The sum of the value and history bytes over time. */
  byteHours: number;
}

export interface ChangeOptions extends RequestOptions {
  prefix?: string;
  /** From a page with the same prefix. Without it, the page has only the current cursor. */
  cursor?: string;
  /** How long to wait if there is no change yet, at most 300. */
  waitSeconds?: number;
  /** 1 to 1,000, which is the default. */
  pageSize?: number;
}

export interface Change {
  key: string;
  /** The new version, or the removed one if `isDeleted`. */
  version: string;
  isDeleted: boolean;
}

export interface ChangePage {
  /** The changes of each key are in order. */
  changes: Change[];
  /** Follows these changes. It lasts at least 60 s, unless its keys move. */
  cursor: string;
  hasMore: boolean;
}

export interface KeyVersion extends Omit<PutResult, "hash"> {
  /** A delete, or the removal of an expired key. Its hash is null. */
  isDeleted: boolean;
  hash: string | null;
  /** Null for the version that the key had when its history began. */
  writtenAt: Date | null;
  /** Null unless the cluster's time was uncertain. The write then happened between `writtenAt` and this. */
  latestWrittenAt: Date | null;
}

/** A conflict leaves a key that another writer has changed during the revert. */
export type RevertAction = "restore" | "delete" | "conflict";

export interface RevertOptions extends RequestOptions {
  /** Only reports the actions. */
  dryRun?: boolean;
  onAction?: (key: string, action: RevertAction) => void;
}

export interface RevertResult {
  restoredCount: number;
  deletedCount: number;
  conflictCount: number;
}
