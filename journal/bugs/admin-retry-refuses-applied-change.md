# `admin_retry_refuses_applied_change`

- **Found by:** An independent model tester of the clients.
- **Symptom:** An admin change took effect and got 401, when the root leader's reply was lost and the token was revoked before the gateway's retry. 77eb4b2 has it too.
- **Cause:** The leader checks the token, and for some changes its state, before it looks for a stored result. The gateway passed that refusal on.
- **Fix:** After an attempt without a reply, the gateway answers any refusal with 504, and quotes it in the message.
- **Cost:** A change that is invalid and also meets a failover gets 504.
- **Tests:** `TestRefusalAfterALostAdminReplyLeavesTheOutcomeOpen`, and the script.
