# `repeated_receipt_key_rotation`

- **Found by:** an independent model tester of operations.
- **Symptom:** After an interrupted `rotate-receipt-key` was repeated and the control nodes restarted, all 30 puts got 503.
- **Cause:** The authority did not save the previous master key. The second run gave control nodes the second and third key, while storage nodes signed with the first. `issue` and `rotate-authority` dropped it too.
- **Fix:** The authority saves every previous key, and control nodes accept them all. The documented renewal of a control node retires them.
- **Rejected:** Reusing the pending key in a repetition. After a second leak, the command would report a rotation and change nothing.
- **Cost:** One optional field in `authority.json` and in a control node's file. Release 77eb4b2 ignores both, and still accepts the oldest key.
- **Test:** `TestRotationAcceptsBothReceiptKeysUntilTheNextRenewal`.
