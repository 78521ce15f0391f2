# `sign_out_keeps_dashboard`

- **Found by:** An independent model tester of the clients and the operator's tools, who checked the fix of the missing keys' table.
- **Symptom:** After "Sign out", the document still had the busiest tenants, the nodes' addresses and the health reasons.
- **Cause:** The dashboard was only hidden.
- **Fix:** Signing out replaces the dashboard with a copy of its empty markup, so no table can be forgotten.
- **Failed attempts:** The first fix emptied one table.
- **Cost:** None.
- **Test:** "signing out leaves nothing of the cluster in the document" in `statuspage.test.js`, in Chromium. It replaces a test with mock elements.
