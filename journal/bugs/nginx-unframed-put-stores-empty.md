# `nginx_unframed_put_stores_empty`

- **Found by:** An independent model tester.
- **Symptom:** Behind nginx, an HTTP/1.0 put without a length stored an empty value.
- **Cause:** nginx forwards it as HTTP/1.1, where that means an empty body.
- **Fix:** The example configuration refuses it, also as `HTTP/1.00` or with a space after the version, which its first version missed. A gateway cannot, because a valid empty put looks the same.
- **Failed attempts:** None.
- **Cost** (not benchmarked): Operators must copy the configuration again.
- **Test:** `TestProxiesRefuseAPutOfUnknownLength`.
