export { Client } from "./client.js";
export { ApiError, CertkvError, HashMismatchError, NotModifiedError, OutcomeUnknownError, PreconditionFailedError, UnavailableError } from "./errors.js";
export { Pool } from "./pool.js";
export type * from "./types.js";
