# `simulation_oracle_false_alarm`

- **Found by:** an independent model tester of the simulation, in seed 2005806 of 77eb4b2. It is a fault of the test, not of the product.
- **Symptom:** The oracle reported a receipt without a durable copy (I1).
- **Cause:** A renewal verified its copy, and a disk fault removed that file before the delayed reply. The oracle permits this, but missed the removal, because another file held a replaced duplicate.
- **Fix:** The simulation records when each copy's file was removed, and permits a receipt only if that happened during its request (3a8941f, c00d6d6).
- **Rejected:** The report's fix, which marks every copy that a node drops after any removal, and so would excuse later receipts too.
- **Check:** On 77eb4b2, the seed fails as reported, and passes with only those changes of the oracle. So the file was removed after the request began, and the product had verified a durable copy.
