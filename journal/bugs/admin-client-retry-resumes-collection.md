# `admin_client_retry_resumes_collection`

- **Found by:** an independent model tester of the clients and tools.
- **Symptom:** The reply to `settings --pause-collection=false` was lost. The command's retry then undid another operator's acknowledged pause, and both exited with 0.
- **Cause:** The admin client repeated changes that set a value. They are idempotent only if nobody changes the value in between. Tenant updates, drains, maintenance and a restore's import of tokens had the same fault.
- **Fix:** No change is repeated after an unknown outcome. So that one silent gateway still fails no command, a client with several endpoints probes the gateway before a change.
- **Rejected** by reasoning: Idempotency keys for admin changes. The client's attempts would also need a deadline of the root group's clock, and the gateways of 77eb4b2 refuse the header.
- **Cost:** One more round trip per admin change. A gateway that fails during a change makes the command exit with 5.
- **Tests:** `TestChangeWithUnknownOutcomeIsNotRepeated`, `TestChangeAvoidsAGatewayThatDoesNotAnswer`.
