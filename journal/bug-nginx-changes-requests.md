# `nginx_changes_requests` (partly open)

- **Found by:** An independent model tester of the clients.
- **Symptom:** Behind the example nginx, the keys `a%00b` and `..%2F..%2F..%2Fx` get 400, a put with a wrong hash in an unannounced trailer is stored, and an unframed put with a space after `HTTP/1.0` stored an empty value. HAProxy refused 113 header fields.
- **Cause:** nginx's parser refuses those paths before any directive runs, and drops the trailers of requests. HAProxy's default limit is 101 fields.
- **Fix:** The [unframed put](bug-nginx-unframed-put-stores-empty.md) gets 400, and HAProxy takes 256 fields. The paths and the trailer remain: the gateway gets no request, or one that equals a valid put.
- **Failed attempts:** None was run. Refusing every chunked put would refuse streamed uploads. Using nginx only as a TLS proxy for TCP would pass every byte, but give each client's connection its own at a gateway, and leave clients' idle connections on a [paused gateway](bug-nginx-keeps-paused-gateway.md).
- **Cost** (not benchmarked): Operators must copy the configurations again.
- **Test:** `TestProxiesPassManyHeaderFields`, `TestProxiesRefuseAPutOfUnknownLength`; the script is expected to fail.
