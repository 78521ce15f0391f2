# `blank_idempotency_key_applies_twice`

- **Found by:** An independent model tester of the clients.
- **Symptom:** With `--idempotency-key " "`, the client's own retry after a lost reply brought back a deleted key. 77eb4b2 does the same.
- **Cause:** The clients replace only an empty key by a random one. HTTP trims the space, and a gateway takes an empty header for none.
- **Fix:** Both clients refuse a blank key before they send anything.
- **Rejected:** A refusal in the gateway, which would break programs that send the header empty when they have no key.
- **Cost:** None.
- **Tests:** `TestInvalidInputIsNotSent`, "invalid arguments send nothing" in TypeScript, and the script.
