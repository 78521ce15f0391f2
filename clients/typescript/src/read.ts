import { CertkvError, HashMismatchError } from "./errors.js";
import { computeHash } from "./hash.js";
import { checkRange } from "./transport.js";
import type { Entry, GetOptions, Head } from "./types.js";

export const MAX_VALUE_BYTES = 25 * 2 ** 20;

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

/** Checks a whole value against its hash. The gateway has checked the value of which it sends a range. */
export async function readEntry<Metadata>(key: string, response: Response, options: GetOptions, reportProgress: () => void): Promise<Entry<Metadata>> {
  const { offset = 0, length = Infinity } = options;
  const head = parseHead<Metadata>(key, response.headers);
  const value = await readBody(response, reportProgress);
  if (response.status === 206) {
    const [, start, size] = (response.headers.get("Content-Range")?.match(/^bytes (\d+)-\d+\/(\d+)$/) ?? []).map(Number);
    if (size === undefined || start !== offset || value.length !== Math.min(length, size - offset)) {
      throw new CertkvError(`got ${value.length} bytes with Content-Range ${response.headers.get("Content-Range")}; expected offset ${offset} and length ${length}`);
    }
    if (value.length < size) {
      return { ...head, size, value };
    }
  }
  const actualHash = await computeHash(value);
  if (actualHash !== head.hash) {
    throw new HashMismatchError(`${value.length} bytes of key ${JSON.stringify(key)} have hash ${actualHash}; expected ${head.hash}`);
  }
  // A proxy may answer a range request with the whole value.
  return { ...head, size: value.length, value: value.subarray(offset, offset + length) };
}

async function readBody(response: Response, reportProgress: () => void): Promise<Uint8Array> {
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  const reader = response.body?.getReader();
  for (let result = await reader?.read(); result && !result.done; result = await reader?.read()) {
    if ((byteCount += result.value.length) > MAX_VALUE_BYTES) {
      await reader?.cancel();
      throw new CertkvError(`the response exceeds the limit of ${MAX_VALUE_BYTES} bytes`);
    }
    // The first chunk arrives with the headers, and most values have no other.
    if (chunks.push(result.value) > 1) {
      reportProgress();
    }
  }
  const body = new Uint8Array(byteCount);
  let offset = 0;
  for (const chunk of chunks) {
    body.set(chunk, offset);
    offset += chunk.length;
  }
  return body;
}

export function parseExpiry(unixSeconds: number | string | null): Date | null {
  return unixSeconds ? new Date(1000 * Number(unixSeconds)) : null;
}

export function parseHead<Metadata>(key: string, headers: Headers): Head<Metadata> {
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
