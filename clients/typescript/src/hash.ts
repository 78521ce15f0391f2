import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { createBLAKE3 } from "hash-wasm";

/** Computes one BLAKE3-256. Several hashers may be in use at once. */
export interface Hasher {
  update(bytes: Uint8Array): unknown;
  /** Returns the hash in hex. The hasher must not be used afterwards. */
  digest(): string;
}

type HasherFactory = () => Hasher;

let loadedFactory: Promise<HasherFactory> | undefined;

/** Returns a hasher of the fastest implementation that the runtime allows; see journal/typescript-hashing.md. */
export async function createHasher(): Promise<Hasher> {
  loadedFactory ??= loadNativeFactory().catch(loadWasmFactory).catch(loadJavaScriptFactory);
  return (await loadedFactory)();
}

/** Returns the BLAKE3-256 of bytes in hex. */
export async function computeHash(bytes: Uint8Array): Promise<string> {
  const hasher = await createHasher();
  hasher.update(bytes);
  return hasher.digest();
}

/** Rejects outside Node.js, and if the optional addon is absent. It has no import statement, because bundlers fail on addons. */
export async function loadNativeFactory(): Promise<HasherFactory> {
  const requireModule = globalThis.process.getBuiltinModule("node:module").createRequire(import.meta.url);
  const { Blake3Hasher } = requireModule("@napi-rs/blake-hash") as { Blake3Hasher: new () => Hasher };
  return () => new Blake3Hasher();
}

/** Rejects where compiling WebAssembly is forbidden, as in Cloudflare Workers. */
export async function loadWasmFactory(): Promise<HasherFactory> {
  // An instance costs more than the hash of a small value, so hashers share one and each keeps its own state.
  const instance = await createBLAKE3();
  const initialState = instance.init().save();
  return () => {
    let state = initialState;
    return {
      update: (bytes) => (state = instance.load(state).update(bytes).save()),
      digest: () => instance.load(state).digest("hex"),
    };
  };
}

export async function loadJavaScriptFactory(): Promise<HasherFactory> {
  return () => {
    const state = blake3.create();
    return { update: (bytes) => state.update(bytes), digest: () => bytesToHex(state.digest()) };
  };
}
