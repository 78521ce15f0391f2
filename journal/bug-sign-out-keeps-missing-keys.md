# The status page kept the missing keys after "Sign out"

- **Found by:** an independent model tester of the status page.
- **Symptom:** The next token, even a monitoring token, saw the admin's list of keys with missing bodies until its own request got 403.
- **Cause:** Signing out only hid the dashboard. Every other table is rendered again before it is shown, but this one has its own request.
- **Fix:** Signing out empties the table.
- **Cost:** None.
- **Test:** "signing out removes the missing keys from the document" in `page.test.mjs`.
