# `overwrite_stalls_on_silent_node`

- **Found by:** an independent model tester of the tools. [An earlier fix](restore-skips-unnoticed-damage.md) caused it.
- **Symptom:** Just after a storage node was paused, `restore --overwrite` of 500 equal keys took 48 s.
- **Cause:** `/locate` waits 3 s for every node that may hold a copy, and the restore sends 32 requests at once.
- **Fix:** With `first=true`, `/locate` answers at the first intact copy, which is all that the restore needs. It then took 0.9 s. A gateway of 77eb4b2 ignores the parameter.
- **Cost:** None. A key without an intact, reachable copy still waits 3 s.
- **Test:** `TestFirstHolderDoesNotWaitForASilentNode`.
