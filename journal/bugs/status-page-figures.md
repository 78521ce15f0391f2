# The status page showed untrue figures

This bug was found by an independent model tester.

- **Symptom.** An idle rate was 0.00000000000000000021. Critical alternated with Unknown. A repair had "3 to 11 s left" for 80 s. A domain in maintenance was "0 of 2 up", and a removed node kept its details.
- **Cause.** Rates decay without reaching 0. A status without the root group can take longer than the 5 s for which one is shown. The backlog covers only the current passes.
- **Fix.** Rates are rounded to 0.01, and Critical stays until a request fails. Nodes in maintenance count as up, and a removed node loses its details. The estimate and its bar are removed, because the status has no total.
- **Cost.** A repair's progress shows only in the counts of degraded and moving placement groups.
- **Test.** `internal/gateway/statuspage/page.test.mjs`.
