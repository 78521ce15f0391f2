# `nginx_cannot_restart_after_crash`

- **Found by:** An independent model tester of the clients.
- **Symptom:** nginx did not start after SIGKILL.
- **Cause:** The file of its Unix socket remained.
- **Fix:** It uses a loopback port.
- **Failed attempts:** None.
- **Cost** (not benchmarked): Port 7399 must be free.
- **Test:** `TestNginxListensOnNoUnixSocket`; the script restarts nginx.
