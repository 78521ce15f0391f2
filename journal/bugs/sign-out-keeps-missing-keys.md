# The status page kept the missing keys after "Sign out"

- **Found by:** an independent model tester of the status page.
- **Symptom:** The next token, even a monitoring token, saw the admin's list of keys with missing bodies until its own request got 403.
- **Cause:** Signing out only hid the dashboard. Every other table is rendered again before it is shown, but this one has its own request.
- **Fix:** Signing out restores the empty dashboard; see [sign_out_keeps_dashboard](sign-out-keeps-dashboard.md).
- **Cost:** None.
- **Test:** "signing out leaves nothing of the cluster in the document" in `statuspage.test.js`.
