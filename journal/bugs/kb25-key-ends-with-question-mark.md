# `KB25`: an unescaped key `a?` was taken as `a`

- **Found by:** An audit of [ignored input](../ignored-input.md).
- **Symptom:** A get, put or delete of `a?`, as curl and cloudflare-go send it, used the key `a`.
- **Cause:** An empty query was treated like none.
- **Fix:** After a key of the Workers KV API, a `?` without a parameter gets 400.
- **Failed attempts:** The same refusal on the native API broke callers that append `?` for an empty set of parameters, among them one of the tests. Their request is valid and equals that for `a?`, so there it still means the key `a`.
- **Cost** (not benchmarked): Such a caller of the Workers KV API gets 400. The tests of wrangler, unstorage and the npm SDK pass.
- **Test:** `TestKeyWithAnUnescapedFinalQuestionMarkIsRefused`.
