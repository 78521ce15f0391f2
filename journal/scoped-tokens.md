# Scoped tokens and CORS

## Problem

A browser could not reach one value. The only token was the tenant's, and gateways sent no CORS header. The trial application that needed links ran a Worker, which checked an HMAC and carried every byte.

## The secret

A token is signed over the tenant id, its parent's hash and its scope. The parent's hash cannot be the key, because every backup has it.

| option | verdict |
|---|---|
| derive it from the master key of receipts | Not built. It needs no log entry, but control nodes hold different master keys during a rotation. One gateway would sign what another refuses, and the rotation would end every link. |
| the root leader proposes it when level 3 starts | Not built. That is a change of the directory which no operator has asked for, in every cluster, and possibly while the history is unconfirmed. |
| **the first `POST /v1/tokens` asks the root leader for it** | Chosen. It is witnessed like any change of tokens, and travels in the directory. A cluster that signs nothing never has one. The first request needs a root leader. |

Whoever has had a gateway's credentials has seen the secret and all hashes, and could sign tokens after those credentials were replaced. So `admin-token rotate-secret` exists, which the design did not ask for.

## The format and its cost

The token is an HS256 JSON Web Token of `golang-jwt`, about 250 bytes with a short key. The key is in base64, because JSON escapes would make the longest one exceed 8 KiB.
The library's parser is the cost, so a gateway remembers 16,384 verified tokens by their hashes. Expiry, parent and secret are still checked at each use.

`BenchmarkTokenCheck` begins a request, authenticates it and authorizes a key of 100 bytes. It ran on 8 cores of a shared host, on which steal time was 15 to 21% in the run below.

| token | ns in each run | allocations |
|---|---|---|
| a tenant's, before (`862ab424`) | 764, 716, 674, 702, 755 | 0 |
| a tenant's, after, alternately | 687, 648, 664, 723, 790 | 0 |
| scoped, verified before | 1,269, 1,118, 1,168 | 0 |
| scoped, not in that cache | 17,024, 13,031, 15,008 | 40 to 49 |

Two clusters, before and after, also served 40,000 cached gets/s over streams at once, for 4 runs of 8 s. The gateway's CPU time per get was 18.5, 18.9, 19.7 and 19.8 µs before, and 17.9, 20.1, 19.9 and 20.5 µs after.
That is -3 to +6%, so it cannot show a difference of a few percent.

`BenchmarkScopedTokens` sends gets over HTTP from 64 connections. The whole cluster's CPU time per get, in 3 runs:

| token | µs |
|---|---|
| a tenant's | 51, 136, 137 |
| scoped, in the header | 127, 130, 136 |
| scoped, in the URL | 141, 114, 118 |
| scoped, each used once | 186, 170, 176 |
| a creation instead of a get | 75, 86, 82 |

Only the first use stands out of the noise. We did not find out why one run with the tenant's token was so cheap.

## Where the scope is checked

`inflight/authorize.go` decides for each key. That alone does not protect a new route that forgets to call it, so `httpio.Input` refuses a scoped token unless the route opts in. A test walks the OpenAPI file, and requires 403 or a sample of each operation.
The front ends' checks for admin, edge and monitoring tokens and for namespaces moved into `inflight` too.

These leaks do not follow from a rule about keys:

- A list of the prefix `a` shows `ab`. So a token for one key lists nothing.
- A put of a value that the tenant has is faster, which is `from_hash` by timing. A scoped put skips that search.
- An edge process serves hits for as long as the gateway has confirmed the token. That time now ends with the token.
- An edge process reads a key before a token's first write, to learn whose cache to invalidate. A token that may only write gets 403 there, so the refusal names the tenant.
- nginx quotes the request in its error log when a gateway fails, although `access_log` is off. The test of the proxies fails without `error_log /dev/null`.

## Preflights

A preflight has no `Authorization` header, so its tenant is unknown unless the token is in the URL.

| option | verdict |
|---|---|
| pass only those with `access_token` | The TypeScript client could not run in a page. |
| pass all | Any page could send requests to a cluster that has never enabled CORS. |
| **pass an origin that some tenant allows** | Chosen. It shows that some tenant has that origin. The write that follows is refused if its own tenant does not allow it. |

An edge process never passes a preflight without a token: a page could then send `X-Tenant-Id`, and act with the host's edge token.

## Wrong guesses

- We expected to add a defense against stored pages. `Content-Security-Policy: sandbox` was there, and Chromium confirmed that it also withholds the link from `Referer`, even with `<meta name="referrer" content="unsafe-url">`.
- The first check converted the key to a string, which we took to be free. It allocated for a key of 100 bytes, and a test now counts.

## Left open

The simulation has no scoped tokens.

## Which clock ends a token

Expiry first followed the gateway's wall clock, so a gateway whose clock was behind accepted a token for that much longer. The options were reasoned, and the last two were built.

| option | verdict |
|---|---|
| The index leader checks the expiry | Every lookup and command would carry it, and a token's creation reaches no leader. |
| The last sample of any group | A group may have missed an outage, and one without a range follows any step. |
| The later of the wall clock and group time | It landed first. An independent test then had a gateway that was a day ahead issue a token with a TTL of 2 s, which the others accepted for a day. |
| **The recent samples of the groups with a range, and the end of their uncertainty** | One atomic load per request. A token ends as a key does, whichever gateway is wrong. |

I had rejected group time alone because a step of all clocks, as after a pause, counts only after 10 minutes. The leader now reports that uncertainty too, and such tokens get 503.
