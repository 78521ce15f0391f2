/** The wire format of POST /v1/batch. */

export const MAX_OPERATIONS = 128;
export const MAX_BATCH_BYTES = 256 * 1024;
const MAX_HEADER_BYTES = 16 * 1024;
const MAX_BODY_BYTES = 32 * 1024;
const PREFIX_BYTES = 8;

export interface Attempt extends RequestInit {
  method: string;
  headers: Headers;
  body: Uint8Array<ArrayBuffer> | null;
  signal: AbortSignal;
}

const encoder = new TextEncoder();

/** Returns a frame whose id joinFrames sets, or null if no batch can carry the request. */
export function encodeFrame(target: string, { method, headers, body }: Attempt): Uint8Array | null {
  let header = `${method} ${target}\r\n`;
  headers.forEach((value, name) => (header += name === "authorization" || name === "x-tenant-id" ? "" : `${name}: ${value}\r\n`));
  const bodySize = body?.length ?? 0;
  // Runtimes disagree on the encoding of non-ASCII characters in a header.
  if (!/^(GET|HEAD|PUT|DELETE) \/v1\/key\?[\t\r\n -~]*$/.test(header) || header.length > MAX_HEADER_BYTES || bodySize > MAX_BODY_BYTES) {
    return null;
  }
  const frame = new Uint8Array(PREFIX_BYTES + header.length + bodySize);
  const view = new DataView(frame.buffer);
  view.setUint16(2, header.length);
  view.setUint32(4, bodySize);
  encoder.encodeInto(header, frame.subarray(PREFIX_BYTES));
  frame.set(body ?? [], PREFIX_BYTES + header.length);
  return frame;
}

/** Gives each frame its index as its id. */
export function joinFrames(frames: Uint8Array[]): Uint8Array<ArrayBuffer> {
  const content = new Uint8Array(frames.reduce((size, frame) => size + frame.length, 0));
  const view = new DataView(content.buffer);
  let offset = 0;
  for (const [id, frame] of frames.entries()) {
    content.set(frame, offset);
    view.setUint16(offset, id);
    offset += frame.length;
  }
  return content;
}

/** Calls onResponse as soon as each whole frame has arrived, and onProgress after each chunk. */
export async function readFrames(batch: Response, onProgress: () => void, onResponse: (id: number, response: Response) => void): Promise<void> {
  const reader = batch.body?.getReader();
  let unread = new Uint8Array(0);
  for (let chunk; (chunk = await reader?.read()) && !chunk.done; ) {
    const previous = unread;
    unread = new Uint8Array(previous.length + chunk.value.length);
    unread.set(previous);
    unread.set(chunk.value, previous.length);
    while (unread.length >= PREFIX_BYTES) {
      const view = new DataView(unread.buffer, unread.byteOffset);
      const [headerSize, bodySize] = [view.getUint16(2), view.getUint32(4)];
      if (headerSize > MAX_HEADER_BYTES || bodySize > MAX_BODY_BYTES) {
        throw new Error(`a frame has a header of ${headerSize} bytes and a body of ${bodySize}; the limits are ${MAX_HEADER_BYTES} and ${MAX_BODY_BYTES}`);
      }
      const bodyStart = PREFIX_BYTES + headerSize;
      if (unread.length < bodyStart + bodySize) {
        break;
      }
      onResponse(view.getUint16(0), decodeResponse(unread.subarray(PREFIX_BYTES, bodyStart), unread.subarray(bodyStart, bodyStart + bodySize)));
      unread = unread.subarray(bodyStart + bodySize);
    }
    onProgress();
  }
}

function decodeResponse(header: Uint8Array, body: Uint8Array<ArrayBuffer>): Response {
  const [statusLine = "", ...lines] = (Reflect.apply(String.fromCharCode, null, header) as string).split("\r\n");
  const response = new Response(body.length > 0 ? body : null, { status: Number(statusLine.split(" ")[1]) });
  for (const line of lines.filter(Boolean)) {
    const colonIndex = line.indexOf(":");
    response.headers.append(line.slice(0, colonIndex), line.slice(colonIndex + 1));
  }
  return response;
}
