# `KB26`, `KB46`: Cloudflare's clients rewrite keys and metadata (open)

- **Found by:** An audit of the code.
- **Symptom:** cloudflare-go overwrites another key of the namespace, and metadata is stored in another shape.
- **Cause:** The client changes its input before it sends it. A recording server got these requests from cloudflare-go 7.16.0:

  | Input | Request, apart from the form's random boundary |
  |---|---|
  | key `a/../b` | the same bytes as for `b` |
  | key `a#b` | the same bytes as for `a` |
  | key `../../other/values/b` | `PUT .../namespaces/other/values/b`; no header names the caller's namespace |
  | key `a?` | keeps the `?` |
  | metadata `{"file.name": "a"}` | the same bytes as for `{"file": {"name": "a"}}` |
  | metadata `{"a": 1}` | the same bytes as for `{"a": "1"}` |

- **Fix:** Whatever leaves a trace gets 400: [`a?`](kb25-key-ends-with-question-mark.md), `a?b` and [flattened arrays](sdk-metadata-shape.md). Headers keep a key [within its namespace](sdk-key-deletes-other-data.md). For the rest none is possible: a server must give equal requests the same answer, so it can refuse the rewritten input only by refusing the valid one too.
- **Rejected:** Refusing both. That would refuse every key, or every metadata object, from a client that is documented to work with them.
- **Tests:** `kb46_sdk_rewrites_key` and `kb26_sdk_nests_dotted_metadata`, which are expected to fail.
