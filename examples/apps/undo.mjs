// A wiki that can undo the edit of a page, and everything that a faulty script has done.
// Needs: certkv tenant set NAME --history 24h

/** Restores the version before the current one. Returns false if the history has none. */
export async function undoLastEdit(client, key) {
  for await (const latest of client.listVersions(key)) {
    if (latest.writtenAt === null) break;
    const asOf = new Date(latest.writtenAt.getTime() - 1);
    const condition = latest.isDeleted ? { ifAbsent: true } : { ifVersion: latest.version };
    return (await client.copy(key, key, { asOf, ...condition })) !== null;
  }
  return false;
}

/** Makes all pages what they were at asOf, like `certkv revert pages/ --as-of TIME`. */
export async function revertPages(client, asOf) {
  const { restoredCount, deletedCount, conflictCount } = await client.revert("pages/", asOf);
  return `${restoredCount} restored, ${deletedCount} deleted, ${conflictCount} edited meanwhile`;
}
