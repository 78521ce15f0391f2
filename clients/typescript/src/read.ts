import { CertkvError, HashMismatchError } from "./errors.js";
import { computeHash, createHasher } from "./hash.js";
import type { Hasher } from "./hash.js";
import type { Resumption } from "./resume.js";
import { checkRange } from "./transport.js";
import type { Entry, GetOptions, Head, KeyInfo } from "./types.js";

export const MAX_VALUE_BYTES = 25 * 2 ** 20;
/** BLAKE3 is fastest on input that starts and ends at multiples of this length. */
const HASH_ALIGNMENT_BYTES = 64 * 2 ** 10;

export function buildGetHeaders({ ifNotVersion, offset = 0, length }: GetOptions): Record<string, string> {
  const headers: Record<string, string> = {};
  if (ifNotVersion !== undefined) {
    headers["If-None-Match"] = `"${ifNotVersion}"`;
  }
  // A gateway ignores a malformed range.
  if (!Number.isInteger(offset) || !Number.isInteger(length ?? 1)) {
    throw new RangeError(`offset is ${offset} and length is ${length}; expected integers`);
  }
  checkRange("offset", offset, 0, MAX_VALUE_BYTES);
  if (length !== undefined) {
    headers["Range"] = `bytes=${offset}-${offset + Math.min(checkRange("length", length, 1, Infinity), MAX_VALUE_BYTES) - 1}`;
  } else if (offset > 0) {
    headers["Range"] = `bytes=${offset}-`;
  }
  return headers;
}

/** Checks a whole value against its hash. Only the gateway can check a range. */
export async function readEntry<Metadata>(key: string, response: Response, options: GetOptions, resumption: Resumption, reportProgress: () => void): Promise<Entry<Metadata>> {
  const { offset = 0, length = Infinity } = options;
  const head = parseHead<Metadata>(key, response.headers);
  const [, start, size] = (response.headers.get("Content-Range")?.match(/^bytes (\d+)-\d+\/(\d+)$/) ?? []).map(Number);
  const prefix = resumption.takePrefix(response);
  const isRange = response.status === 206 && prefix.length === 0;
  const isPartial = isRange && size !== undefined && Math.min(length, size - offset) < size;
  const hasher = isPartial ? null : await createHasher();
  const value = await readBody(response, prefix, hasher, reportProgress, (received) => {
    if (!isRange && offset === 0 && length === Infinity) {
      resumption.keepPrefix(response, received);
    }
  });
  if (isRange && (size === undefined || start !== offset || value.length !== Math.min(length, size - offset))) {
    throw new CertkvError(`got ${value.length} bytes with Content-Range ${response.headers.get("Content-Range")}; expected offset ${offset} and length ${length}`);
  }
  if (isPartial) {
    return { ...head, size, value };
  }
  const actualHash = hasher?.digest();
  if (actualHash !== head.hash) {
    throw new HashMismatchError(`${value.length} bytes of key ${JSON.stringify(key)} have hash ${actualHash}; expected ${head.hash}`);
  }
  // A proxy may answer a range request with the whole value.
  return { ...head, size: value.length, value: value.subarray(offset, offset + length) };
}

/** Checks the value of a list's entry against its hash. */
export async function decodeListedValue({ key, hash }: KeyInfo, base64: string): Promise<Uint8Array> {
  const text = atob(base64);
  const value = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) {
    value[index] = text.charCodeAt(index);
  }
  const actualHash = await computeHash(value);
  if (actualHash !== hash) {
    throw new HashMismatchError(`${value.length} bytes of key ${JSON.stringify(key)} have hash ${actualHash}; expected ${hash}`);
  }
  return value;
}

/** Returns prefix and the body. Passes them to hasher while the body arrives, so that hashing overlaps the wait for the network. */
async function readBody(response: Response, prefix: Uint8Array, hasher: Hasher | null, reportProgress: () => void, onTruncated: (received: Uint8Array) => void): Promise<Uint8Array> {
  // Content-Length is only a hint: a proxy may omit it, or state the compressed length.
  const contentLength = prefix.length + Number(response.headers.get("Content-Length"));
  let body: Uint8Array = new Uint8Array(contentLength > prefix.length && contentLength <= MAX_VALUE_BYTES ? contentLength : prefix.length);
  body.set(prefix);
  let byteCount = prefix.length;
  const reportTruncation = (error: unknown): never => {
    onTruncated(body.subarray(0, byteCount));
    throw error;
  };
  let hashedByteCount = 0;
  const reader = response.body?.getReader();
  for (let chunkIndex = 0, result; (result = await reader?.read().catch(reportTruncation)) && !result.done; chunkIndex++) {
    const chunkOffset = byteCount;
    if ((byteCount += result.value.length) > MAX_VALUE_BYTES) {
      await reader?.cancel();
      throw new CertkvError(`the response exceeds the limit of ${MAX_VALUE_BYTES} bytes`);
    }
    body = growBuffer(body, byteCount);
    body.set(result.value, chunkOffset);
    const alignedByteCount = byteCount - (byteCount % HASH_ALIGNMENT_BYTES);
    if (alignedByteCount > hashedByteCount) {
      hasher?.update(body.subarray(hashedByteCount, alignedByteCount));
      hashedByteCount = alignedByteCount;
    }
    // The first chunk arrives with the headers, and most values have no other.
    if (chunkIndex > 0) {
      reportProgress();
    }
  }
  hasher?.update(body.subarray(hashedByteCount, byteCount));
  return byteCount === body.length ? body : body.slice(0, byteCount);
}

/** Returns buffer, or a larger copy if it is shorter than minimumLength. */
function growBuffer(buffer: Uint8Array, minimumLength: number): Uint8Array {
  if (buffer.length >= minimumLength) {
    return buffer;
  }
  const grownBuffer = new Uint8Array(Math.max(minimumLength, Math.min(2 * buffer.length, MAX_VALUE_BYTES)));
  grownBuffer.set(buffer);
  return grownBuffer;
}

export function parseExpiry(unixSeconds: number | string | null): Date | null {
  return unixSeconds ? new Date(1000 * Number(unixSeconds)) : null;
}

/** Standard fetch returns a header's UTF-8 as one character per byte. Some edge runtimes have decoded it already. */
function decodeHeaderText(value: string | null): string | null {
  try {
    return value && decodeURIComponent(value.replace(/[%\x80-\xff]/g, (byte) => `%${byte.charCodeAt(0).toString(16)}`));
  } catch {
    return value;
  }
}

export function parseHead<Metadata>(key: string, headers: Headers): Head<Metadata> {
  const version = headers.get("ETag")?.match(/"(\d+)"/)?.[1];
  const hash = headers.get("X-Content-Hash");
  const size = headers.get("X-Content-Size");
  if (version === undefined || hash === null || size === null) {
    throw new CertkvError(`the response for key ${JSON.stringify(key)} lacks ETag, X-Content-Hash or X-Content-Size`);
  }
  return {
    key,
    version,
    hash,
    size: Number(size),
    expiresAt: parseExpiry(headers.get("X-Expires-At")),
    contentType: decodeHeaderText(headers.get("Content-Type")),
    metadata: JSON.parse(headers.get("X-Metadata") ?? "null") as Metadata | null,
  };
}
