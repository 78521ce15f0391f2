import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { createBLAKE3 } from "hash-wasm";

type HashFunction = (bytes: Uint8Array) => string;

let loadedHashFunction: Promise<HashFunction> | undefined;

/** Returns the BLAKE3-256 of bytes in hex. */
export async function computeHash(bytes: Uint8Array): Promise<string> {
  return (await (loadedHashFunction ??= loadHashFunction()))(bytes);
}

/** Prefers WebAssembly. Some edge runtimes, such as Cloudflare Workers, forbid compiling it. */
async function loadHashFunction(): Promise<HashFunction> {
  try {
    const hasher = await createBLAKE3();
    return (bytes) => hasher.init().update(bytes).digest("hex");
  } catch {
    return (bytes) => bytesToHex(blake3(bytes));
  }
}
