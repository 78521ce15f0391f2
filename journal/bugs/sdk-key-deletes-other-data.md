# A key in a Cloudflare SDK deletes all keys, or another tenant (fixed)

- **Found by:** A review of the known issue about rewritten keys, which claimed that tenant tokens contain it.
- **Symptom:** One cloudflare-go delete of the key `../` × 9 + `v1/keys?all=true` removed all 50 keys with a tenant's token. With an admin token, `../../other` deleted that tenant. Both calls succeeded.
- **Cause:** The SDK formats the key into a relative URL and resolves it. The sources of the npm package 5.2.0 and 6.0.0 do not escape the key either; 7.3.0 and wrangler do. The Python SDK was not available, so it counts as not escaping.
- **Fix:** A key selects the path and the query, but no header and no method (`workerskv/confinement.go`).

  | Rewritten path | Header that contradicts it |
  |---|---|
  | outside `/client/v4` | `X-Stainless-Lang`, which every SDK sends |
  | another namespace, or a namespace itself, with an admin token | `X-Scope`, which the program must add |
  | a value's get on another route, or the reverse | `Accept` |
  | a bulk write or a rename | none is needed: a key's call has no JSON body |

- **Rejected:**
  - A header with only the namespace's id. The key `../../OWN` would still delete that namespace, so the scope also names the kind of route.
  - Refusing admin tokens from these SDKs. They could then not delete namespaces.
  - A base URL that `..` cannot leave. `../../other` stays below any base URL.
- **Remains:** Within the namespace, `a/../b` is `b`, and getting the metadata of `../keys` or of `../../OWN` sends the bytes of a list or of the namespace's get. Refusing those would refuse every list.
- **Tests:** `sdk_key_deletes_other_data`, `TestSDKsRewrittenPathsAreRefused`, and one for each released client in `test/clients`.
