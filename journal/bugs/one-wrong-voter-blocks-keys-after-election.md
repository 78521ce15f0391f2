# One wrong voter blocks keys after an election

- **Found by:** one failure of `TestOneVoterDownAndOneWrongClock`.
- **Symptom:** With one voter down and one a day ahead, a get waited through the TTL of its key after an election.
- **Cause:** The first leader had settled the time with the gateways, but its successor could not tell which of two voters was right.
- **Fix:** The log names the wrong clock, and the gateways must confirm the other. See [clock-outages.md](../clock-outages.md), which has the cost.
- **Test:** `TestElectionKeepsKeysReadableWithOneVoterDownAndOneWrongClock`.
