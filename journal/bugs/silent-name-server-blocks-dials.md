# `silent_name_server_blocks_dials`: no dial outlasts a silent name server

**Found by** an independent model tester of library contracts.

**Symptom.** While the first of two name servers was silent, a restarted storage node never rejoined, although a lookup took only 5 s.

**Cause.** The dial timeout of 1.5 s included the lookup, and each new lookup began with the silent server.

**Fix.** A lookup runs in the background for up to a minute, once per name at a time. A dial waits half of its timeout for it, and otherwise uses the name's last addresses. The peer's certificate is checked, so an outdated address only fails.
A longer timeout for the lookup alone was rejected without a trial: the probes of a node's incarnations rely on the dial's time limit.

**Cost.** While a name server is silent, each dial takes 0.75 s longer. A name's addresses are tried in turn, with equal shares of the timeout, and no longer per address family in parallel.

**Test.** `TestDialUsesALookupThatOutlastedAnEarlierDial` fails without the fix.
