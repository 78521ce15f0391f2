import { CertkvError } from "./errors.js";

const NO_BYTES = new Uint8Array(0);

/** Lets the next attempt of a get continue a response that ended early, if the key still has that version. */
export class Resumption {
  /** The length of the longest prefix so far. */
  maxLength = 0;
  #entityTag = "";
  #prefix: Uint8Array = NO_BYTES;

  setRequestHeaders(headers: Headers): void {
    if (this.#prefix.length > 0) {
      headers.set("Range", `bytes=${this.#prefix.length}-`);
      headers.set("If-Range", this.#entityTag);
    } else if (headers.has("If-Range")) {
      headers.delete("Range");
      headers.delete("If-Range");
    }
  }

  /** Returns the bytes that precede the body of response, and forgets them. */
  takePrefix(response: Response): Uint8Array {
    const prefix = response.status === 206 ? this.#prefix : NO_BYTES;
    this.#prefix = NO_BYTES;
    const [entityTag, range] = [response.headers.get("ETag"), response.headers.get("Content-Range")];
    if (prefix.length > 0 && (entityTag !== this.#entityTag || !range?.startsWith(`bytes ${prefix.length}-`))) {
      throw new CertkvError(`got range ${range} of version ${entityTag}; expected offset ${prefix.length} of version ${this.#entityTag}`);
    }
    return prefix;
  }

  /** Keeps the start of a whole value. A weak ETag comes from a proxy that has changed the bytes. */
  keepPrefix(response: Response, prefix: Uint8Array): void {
    this.#entityTag = response.headers.get("ETag") ?? "";
    if (this.#entityTag.startsWith('"') && prefix.length < Number(response.headers.get("X-Content-Size"))) {
      this.#prefix = prefix;
      this.maxLength = Math.max(this.maxLength, prefix.length);
    }
  }
}
