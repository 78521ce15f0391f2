# A restarted gateway refused changes and waits with 409

`TestChangesWaitForTheFirstMap`. Found by `TestRandomFaults`, in one of its first four runs that followed the change feeds.

## Symptom

Two requests to a restarted gateway got `feature_level_too_low`: "the cluster has 0". Clients do not repeat a 409, so a `FollowChanges` would have ended.

## Cause

A gateway can have its tenant directory before its first map, and the empty map has feature level 0.

## Fix

The request waits for the first map, and gets 503 at its deadline.
