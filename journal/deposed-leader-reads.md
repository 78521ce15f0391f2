# Reads that outlast their leader

A lookup whose caller confirms the term reads what the leader has *applied*. It does not wait for the leader's commit index, as ReadIndex does.
That is linearizable only if no client can see an entry before the current leader has applied it.

The first argument covered writes: a proposer answers after its own apply, and a serving leader has applied all entries of earlier terms.
It missed reads. A lookup or list was admitted by a serving leader, but could read much later, after a worker queue or a read barrier.
By then the node could be a follower that had applied an entry of the next term before the new leader did. It answered with the new
value, and the next lookup at the new leader returned the old one.

A code review found this. `TestDeposedLeaderDoesNotAnswerAheadOfItsSuccessor` reproduces it on three real hosts for both kinds of lookup and for
lists. It needs a leadership change, a delayed read and apply lag on the new leader at once.

| Option | Cost (reasoned, not measured) |
|---|---|
| Every lookup waits until the leader has applied its commit index | Cached lookups no longer reply inline whenever a write is being applied. |
| Check after the read that the node is still a serving leader (chosen) | One atomic load per batch, and a retry for reads that span a leadership change. |

The check may see a later term than the read did. The state then holds only entries that this leader has applied and that every later leader applies
before it serves. The host publishes a loss of leadership before the apply task can take an entry of the next term, so the check cannot be too early.

Reference lists still come from any replica. A storage node may thus collect an overwritten body before the leader has applied the overwrite.
A get in that interval retries and may fail with 503; it cannot return a wrong value.
