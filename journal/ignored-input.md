# Input that was ignored

## Problem

The manual warned that cloudflare-go sends the key `a?b` as `a` with a query. Trying that, and some thirty other mistakes, with curl showed requests that succeeded and did something else than was asked.

| request | effect before | now |
|---|---|---|
| `PUT`, `GET` or `DELETE` of `a?b`, or `/v1/key?key=a&b` | used the key `a` | 400 |
| `?tll=60` | stored a value without an expiry | 400 |
| A list with `?prefx=b` | listed every key | 400 |
| `POST /tokens?read_only=true` | created a read-write token | 400 |
| A put with `Content-Range`, as `curl -C` sends | replaced the value with the fragment | 400, as RFC 9110 requires |
| A condition, `Idempotency-Key` or `X-Write-Deadline` on a delete by prefix, a bulk write or a whole batch | wrote unconditionally, and a repeat deleted a later put | 400 |
| A body on a delete by prefix; an expiry on a delete | deleted every key with the prefix; deleted at once | 400 |
| `X-Content-Hash` on a copy; that, `X-Metadata` or `X-Write-Deadline` on a Workers KV put | wrote without the check or the metadata | 400 |
| Any of these headers, a parameter or a body on the deletion of a tenant | deleted the whole tenant, and a repeat its successor | 400 |
| `Authorization` in a frame of a batch; a base64 part of a form | used the batch's tenant; stored the encoded text | 400 |
| `If-Match` or `If-None-Match` on a Workers KV put or delete | wrote unconditionally | evaluated |
| `Idempotency-Key` on the same | applied a retry again | honored |

The last two could have been refused. Sharing the native parser took less code, and gives users of the SDKs a way to make their retries safe.

The first fix listed the headers that each route refuses, and the next audit found the routes and headers that it had missed. Each route now lists those that it applies.

## Still ignored

| input | reason |
|---|---|
| A `?` with nothing after it, on the native API | Clients append one for an empty set of parameters, so it cannot be told from the end of a key. |
| Unknown fields of a bulk put of Workers KV | Wrangler warns about such fields and sends them, so files that work with Cloudflare would fail. `certkv import` refuses them. |
| `Content-MD5`, other algorithms of `Content-Digest`, and `If-Unmodified-Since` | HTTP lets a server ignore them; a key has no modification time. |

The cost: a cache-busting parameter such as `?_=123` now gets 400.
