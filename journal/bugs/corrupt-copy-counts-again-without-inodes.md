# Without free inodes, a corrupt copy counted again

`corrupt_copy_counts_again_without_inodes` is the case that the fix of `KB12` left open.

- **Symptom.** After a restart, the status was healthy although a node had no intact copy.
- **Cause.** The finding is recorded by a new file, which needs an inode.
- **Fix.** Every directory has a spare empty file. If the marker cannot be created, the spare is renamed to a range of file ids, which the next start verifies.
- **Rejected.** Invalidating the footer, which covers neither large bodies nor a segment that is sealed later.
- **Cost.** One inode. After several such findings, one start also reads the files between them. A directory gets its spare at its first start with a free inode.
- **Test.** `TestCorruptCopyDoesNotCountAfterPowerLossesWithoutFreeInodes`.
