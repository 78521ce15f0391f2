# `KB25`: an unescaped key `a?` was taken as `a`

- **Found by:** An audit of [ignored input](ignored-input.md).
- **Symptom:** A get, put or delete of `a?`, as curl and cloudflare-go send it, used the key `a`.
- **Cause:** An empty query was treated like none.
- **Fix:** After a key in the path, a `?` without a parameter gets 400. Lists and `/v1/key` are unchanged.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A caller that appends `?` for an empty set of parameters gets 400. The project's clients do not.
- **Test:** `TestKeyWithAnUnescapedFinalQuestionMarkIsRefused`.
