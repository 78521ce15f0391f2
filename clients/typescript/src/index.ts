export { Client } from "./client.js";
export { ApiError, CertkvError, HashMismatchError, OutcomeUnknownError, PreconditionFailedError, UnavailableError } from "./errors.js";
export type * from "./types.js";
