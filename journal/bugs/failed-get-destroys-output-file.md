# A failed `get -o` destroyed the existing file

`failed_get_destroys_output_file` was found by an independent model tester of the known bugs.

- **Symptom.** A write that failed midway left a part of the value in place of the previous content.
- **Cause.** `os.WriteFile` truncates first.
- **Fix.** `fileutil.ReplaceFile` writes a temporary file with the same owner and mode, and renames it. It follows symbolic links, and writes in place only where a rename is impossible.
- **Cost.** An fsync, and space for both files. Other hard links keep the previous content.
- **Test.** `TestFailedReplacementLeavesTheDirectoryUnchanged`.
