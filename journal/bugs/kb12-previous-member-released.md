# A complete previous member was released

`kb12_previous_member_released` was found by an independent model tester (area: storage).

- **Symptom.** The first case of `KB12`: a returning node deleted all 3,000 copies, while its successors had about 195.
- **Cause.** Once two members were done, the root group kept one previous member that was up, even one that had never been reconciled.
- **Fix.** From feature level 2 on, it also keeps the reconciled leavers that are down and would be preferred to that one.
- **Cost.** Such a node frees its space only when the third member is done.
- **Test.** `TestReconciledLeaverThatIsDownStaysAPreviousMember`.
