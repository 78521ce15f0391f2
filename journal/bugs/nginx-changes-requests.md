# `nginx_changes_requests` (partly open)

- **Found by:** An independent model tester of the clients.
- **Symptom:** Behind the example nginx, the keys `a%00b` and `..%2F..%2F..%2Fx` get 400, a put with a wrong hash in an unannounced trailer is stored, and an unframed put with a space after `HTTP/1.0` stored an empty value. HAProxy refused 113 header fields.
- **Cause:** nginx's parser refuses those paths before any directive runs, and drops the trailers of requests. HAProxy's default limit is 101 fields.
- **Fix:** The [unframed put](nginx-unframed-put-stores-empty.md) gets 400, and HAProxy takes 256 fields. nginx answers a chunked request with 411; the project's clients always send a length. The two paths remain, and have no effect.
  HAProxy with HTTP/2, its default from version 2.8, has the same fault: with `alpn h2` on 2.6, a put with a length and a wrong `If-Match` in its trailer got 200. So its configuration offers only HTTP/1.1.
- **Failed attempt:** nginx ran only as a TLS proxy for TCP, without its `http` block. This script and the six others for nginx passed. But a client's idle connections then stay on a [paused gateway](nginx-keeps-paused-gateway.md).
  A Go client made 64 concurrent puts of 300 KB, one of two gateways was paused, and 10 s later the client made 8 puts. In three runs, 0, 3 and 8 of them failed, and they took 15 to 30 s. With the shipped configuration none failed, and they took at most 53 ms.
  That would trade requests which no client of the project sends for an outage in an ordinary fault. `proxy_timeout` cannot end those connections, because it also ends a waiting request or a slow download.
- **Why the HTTP proxy cannot:** nginx refuses the paths while it parses the request line, so an `error_page` has no headers or body to forward. It discards a trailer while it reads the body, and no variable shows it.
  The gateway then receives the same bytes as for a valid streamed put, so only the refusal of every chunked request is safe.
- **Cost** (not benchmarked): Operators must copy the configurations again, and a program that streams a body of unknown length needs HAProxy.
- **Test:** `TestProxiesPassManyHeaderFields`, `TestProxiesRefuseAPutOfUnknownLength`, `TestProxiesApplyNoWriteWithAnUnannouncedTrailer`, `TestProxiesDoNotOfferHTTP2`; the script is expected to fail for the paths.
