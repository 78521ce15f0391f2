# A gateway kept the tenants of a repeated `control init`

`second_init_leaves_gateway_on_discarded_tenants`. Found by a model's review of lost data, which ran it 3 times of 3.

- **Symptom:** Five tenants were created after a second `control init`, before any storage node ran. After the newest disks had returned, the status was healthy, a valid token got 401, and discarded tokens got 200.
- **Cause:** Nodes compare directories only by version. A map without a placement has no node that could contradict it, so its tenants change freely, and its version can reach the true one.
- **Fix:** From feature level 3 on, the first entry in a confirmed history reissues the whole directory above version 2^20. A repeated initialization starts at 1 and is never confirmed.
  An accepted rollback adds 2^22, so that history wins in turn.
- **Rejected:** Refusing tenant changes before the first placement, which also passes the script. Provisioning that creates tenants or rotates the admin token while the storage nodes start would get 503.
  Discarding the directory together with a diverged map fails for a gateway that keeps its true map and takes only the directory.
- **Limit:** A cluster without storage nodes refuses the change that would reach version 2^20.
- **Test:** `TestConfirmedDirectoryReplacesOneOfARepeatedInitialization`.
