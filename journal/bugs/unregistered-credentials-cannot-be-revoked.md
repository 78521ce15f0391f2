# `unregistered_credentials_cannot_be_revoked`

- **Found by:** an independent model tester of operations.
- **Symptom:** `node remove` of a spare control node got 404. Its leaked file still registered after the documented procedure, and became a root voter.
- **Cause:** Nodes refuse credentials by the node's record in the map, and only a registration created one.
- **Fix:** After that 404, the command looks the name up in the authority and sends its id and the cluster's id. From feature level 2 on, the root group then creates the record of a removed node.
- **Rejected:** Revoking any unknown name, because a misspelled name would report success. A cluster-wide minimum certificate start for nodes without a record, because renewals of single nodes would refuse valid spares.
- **Cost:** Two query parameters and one field of `RemoveNode`. The removal starts one pass over all placement groups, because a gateway can serve puts before it registers.
- **Test:** `TestRemovalRevokesCredentialsThatNeverRegistered`. The script now passes `--dir`.
