# `get -o` dropped the file's ACL

`get_output_drops_acl` was found by an independent model tester of the fixes to backup and import. The fix of `failed_get_destroys_output_file` caused it.

- **Symptom.** A user in the ACL lost access, and the file's group gained it.
- **Cause.** The replacement got the mode, whose group bits are the ACL's mask, without the ACL.
- **Fix.** The replacement starts with mode 600, drops an inherited ACL, and gets the file's extended attributes before its mode.
- **Cost.** A few system calls.
- **Test.** `TestReplacementKeepsTheACLAndInheritsNone`.
