# Keeping every node's map current

## Problem

Any control node serves the map, so that requests continue without a root quorum. A watcher must
notice when its control node has stopped advancing.

## What failed

A replica first counted as current while it knew a leader. A fault test cut one replica's outgoing
connections: it still heard Raft heartbeats, its acknowledgements were lost, and its map froze. Its
watchers stayed with it, and their puts failed on a stale epoch for more than 90 s.

Now a node claims contact only after one of its own heartbeats was answered, and every heartbeat
response carries the leader's epoch. A node that is still behind 50 ms later fetches the map from the
leader. With that bound, the long poll waits 5 s instead of 1 s.

Admin calls first shared the gateway's guess of the root leader. Without a leader, failing heartbeats
moved that guess and the call was abandoned, so the stale status and the declaration of lost voters
failed exactly when they were needed. Waiting for a stable guess did not help: with paused voters the
call stayed on one of them until its deadline. An admin call now visits the replicas in its own order, and
probes the node that it waits for.

## Acting on an old map

A replica id contains the epoch that added it. That one rule makes an old map harmless (reasoned):
a node removes a replica only with a map at least that new, and a leader ignores a change of voters
that is older than one of its members. Creating a group is the exception, and takes a read barrier.

A control node also saves the map when groups or control addresses change. After a restart of
everything, Raft needs the peers' addresses before the root replica has applied anything.
