# A clean stop does not shorten the rejoin

## The problem

A voter that restarts while 1 other of 3, or 2 others of 5, are down cannot [rejoin](consensus-rejoin.md), although a majority runs. After a crash that wait is necessary.
After a clean stop it seemed a choice: [tokens in the peers' memory](bugs/majority-reachable-but-unavailable.md) had passed 18,000 schedules of the rejoin model.
That model had no asynchronous writes, no rollback of only some files, and one process per node. The plan was to add those three, and to build the design if it still passed. It did not pass.

## The design that was modelled

Preparing it for the product made it simpler than the first version (`experiments/rejoin-model/tokens.go`).

- The token is the last report of the stopped process: its last log position, its membership, and its holders, which are half of the other voters.
- The next start takes the holders and its own former process for a rejoin quorum. It fences them and compares logs as usual.
- A holder attests a token only while its term is in the token's block. Every start that became active has fenced a holder, so this replaces "only the first start that it hears of", and also voids a delayed copy of the token.
- Nothing is on the disk, so no file can roll back without another. An old log is merely behind the token's position. By reasoning, a start may also answer polls before a holder has answered, because it still fences above what it promised.

## Results

Each row has 28,000 random schedules: 3 and 5 voters, with and without changes of voters, all with asynchronous writes and partial rollbacks.

| protocol | second processes | starts by token | random schedules | directed schedule |
|---|--:|--:|---|---|
| the product's | 31,561 | | no violation | no violation |
| tokens | none | 9,141 | no violation | serves with only the holders |
| tokens | 25,622 | 8,726 | no violation | **two leaders in one term**, with 3 and with 5 voters |

The first row is the first check of the [argument for incarnations](incarnations.md#why-it-is-safe) by a model.

The random schedules are weak evidence. Five safeguards were removed in turn, with 9,200 schedules each. Only the removal of the token's position was caught, by one schedule.
Those of the block check, the refusal of a superseded process, durable reports and the durable catch-up were not. So the 18,000 earlier schedules had shown little, and the counterexample came from reasoning.

## The counterexample

`TestTokensLoseEntriesWithASupersededHolder`, here with 3 voters:

1. A stops cleanly, and B holds its token. A's disk is backed up.
2. B is paused or cut off, and a second process B2 replaces it. A starts. A and B2 rejoin through each other and C, and the group commits. B hears of none of this.
3. A returns to the backup, and reaches only B. B attests the token, the two are a majority, and they lack the entries of step 2.

That is one operator mistake, and then one rollback, so it is within the fault model. Today's rejoin is safe here, because A also needs C, which knows of B2.
The first version of the design has the same hole by reasoning: its random token is in the backup, and B has heard of no start.

## Why no rule repairs it

To A and B, step 3 looks exactly like the case that the design is for: A stopped, and C has been silent since. So only step 2 could be forbidden.
But to A, B2 and C, step 2 looks exactly like a crash and restart of B. Forbidding it would stop a group whose three voters all run, until an operator acts.

| option | result |
|---|---|
| A token that expires | Safety would depend on the length of a pause. |
| A records its holders, and waits until each has answered | With 5 voters, at most one holder is superseded, so this may be safe. But 4 running voters of 5 would then wait if one holder has crashed and the other is down. It does not help 3 voters. Not modelled. |
| A marker that can be read once, in the memory of A's machine | It does not return with a backup. It still fails if A runs on another machine in step 2, and helps neither after a reboot nor in a container. Not modelled. |
| **Keep the wait** | It ends when any absent voter starts, and the status names them. |

The wrong guess was that a peer's memory cannot go back in time. A superseded process is exactly that.
