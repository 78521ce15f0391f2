# Other stores' exports

## Problem

`[{"key":"app/port","flags":0,"value":"ODA4MA=="}]` is a valid file of wrangler with one unknown field, and also an export of Consul. Import stored the base64 text and exited with 0.
The bulk route had the opposite fault: it refused every unknown member, although wrangler passes them on.

| option | verdict |
|---|---|
| Refuse every unknown field | Breaks files that wrangler accepts. |
| Detect the format | `flags` may be a user's own field, and `test` is valid base64, so a wrong guess is silent. |
| **Chosen:** refuse the fields that mark a store until `--format` names one, and require them once it does | A wrong or missing format gets a message. `--format wrangler` accepts a user's own `flags`. |

The rule is `kvjson.MemberPolicy`, for import and the bulk route.

## Sources

| format | checked against | what the check added |
|---|---|---|
| etcd | The output of etcdctl 3.4.16, in `internal/cli/transfer/testdata` | An empty value is omitted, so `--keys-only` looks like a store of empty values. `--limit` shows only as `"more": true`. A lease is an id without a TTL. |
| Consul | The type that `consul kv export` encodes; no binary was run. The HTTP API's form was not checked. | Namespaces, in which equal keys may occur. |
| redis-dump | Its manual, source and tests; not run | Its base64 mode has no marker, but `size` stays the decoded length, which tells the modes apart. |
| rdb | Its manual; not run | `expiration` is RFC 3339 text. That it writes `\ufffd` for binary bytes is inferred from Go's encoder. |

RIOT's dump was left out, because no description of its `ttl` was found. Without `db`, such a file is refused in every format.

## Variants

141 variants of five small samples, in four formats, showed no silent misread. Every different result was a value, a key or metadata stored as it was typed,
such as a date in another spelling or a decomposed accent. The refusals name the line, except that of an empty file.
