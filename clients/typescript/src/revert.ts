import type { Client } from "./client.js";
import { ApiError, PreconditionFailedError } from "./errors.js";
import type { RevertAction, RevertOptions, RevertResult } from "./types.js";

const MAX_CONCURRENT_WRITES = 256;

/** An entry of a list, as the gateway sends it. */
export interface ListedJson {
  key: string;
  version: string;
  hash: string;
  expires_at: number | null;
  metadata?: unknown;
  content_type?: string;
}

/** Yields the prefix's entries at asOf, or else now. */
export type ListEntries = (asOf?: Date) => AsyncGenerator<ListedJson, undefined>;

/** At most one entry is absent. */
interface Difference {
  key: string;
  past: ListedJson | undefined;
  current: ListedJson | undefined;
}

/** Compares by code points, which is the byte order of UTF-8 and not that of the operator <. */
function compareKeys(a: string, b: string): number {
  let index = 0;
  while (index < a.length && a[index] === b[index]) {
    index++;
  }
  return (a.codePointAt(index) ?? -1) - (b.codePointAt(index) ?? -1);
}

function haveEqualContent(a: ListedJson, b: ListedJson): boolean {
  const describe = (entry: ListedJson) => JSON.stringify([entry.hash, entry.expires_at, entry.content_type, entry.metadata]);
  const mayBeRounded = /[\d.]{16}/.test(JSON.stringify(a.metadata ?? null));
  return a.version === b.version || (!mayBeRounded && describe(a) === describe(b));
}

async function* listDifferences(listEntries: ListEntries, asOf: Date): AsyncGenerator<Difference, void> {
  const [pastEntries, currentEntries] = [listEntries(asOf), listEntries()];
  let [past, current] = [(await pastEntries.next()).value, (await currentEntries.next()).value];
  while (past || current) {
    const order = !current ? -1 : !past ? 1 : compareKeys(past.key, current.key);
    if (order !== 0 || !haveEqualContent(past!, current!)) {
      yield { key: (order <= 0 ? past : current)!.key, past: order <= 0 ? past : undefined, current: order >= 0 ? current : undefined };
    }
    past = order <= 0 ? (await pastEntries.next()).value : past;
    current = order >= 0 ? (await currentEntries.next()).value : current;
  }
}

function predictAction({ past, current }: Difference): RevertAction | null {
  return past && (past.expires_at ?? Infinity) * 1000 > Date.now() ? "restore" : current ? "delete" : null;
}

/** Lets the cluster's clock decide whether the past value has expired since. */
async function revertKey(client: Client, { key, past, current }: Difference, asOf: Date, signal: AbortSignal | undefined): Promise<RevertAction | null> {
  const options = { ...(signal && { signal }), ...(current ? { ifVersion: current.version } : { ifAbsent: true }) };
  if (past) {
    try {
      const expiry = past.expires_at !== null && { expiresAt: new Date(past.expires_at * 1000) };
      if (await client.copy(key, key, { ...options, ...expiry, asOf })) {
        return "restore";
      }
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "expires_at_invalid")) {
        throw error;
      }
    }
  }
  return current ? client.delete(key, options).then(() => "delete") : null;
}

/** Implements Client.revert. */
export async function revertPrefix(client: Client, listEntries: ListEntries, asOf: Date, options: RevertOptions): Promise<RevertResult> {
  const counts = { restore: 0, delete: 0, conflict: 0 };
  const recordAction = (key: string, action: RevertAction | null) => {
    if (action) {
      counts[action]++;
      options.onAction?.(key, action);
    }
  };
  const neededPasses = new Set<boolean>();
  for await (const difference of listDifferences(listEntries, asOf)) {
    if (options.dryRun) {
      recordAction(difference.key, predictAction(difference));
    } else {
      neededPasses.add(difference.past !== undefined);
    }
  }
  // The deletes come first, because they free quota.
  for (const hasExisted of [false, true].filter((pass) => neededPasses.has(pass))) {
    const requestsPerSecond = await client.getUsage(options).then((usage) => usage.requestsPerSecond, () => 0);
    const differences = listDifferences(listEntries, asOf);
    // A failure closes the generator, which ends the other workers after their writes.
    const runWorker = async () => {
      for await (const difference of differences) {
        if (hasExisted === (difference.past !== undefined)) {
          const write = revertKey(client, difference, asOf, options.signal);
          recordAction(difference.key, await write.catch((error) => (error instanceof PreconditionFailedError ? ("conflict" as const) : Promise.reject(error))));
        }
      }
    };
    const outcomes = await Promise.allSettled(Array.from({ length: Math.min(requestsPerSecond || Infinity, MAX_CONCURRENT_WRITES) }, runWorker));
    const failure = outcomes.find((outcome) => outcome.status === "rejected");
    if (failure) {
      throw failure.reason;
    }
  }
  return { restoredCount: counts.restore, deletedCount: counts.delete, conflictCount: counts.conflict };
}
