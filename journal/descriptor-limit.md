# A gateway at its descriptor limit

## Problem

In a rolling restart of 680 nodes at 320,000 requests/s, `certkv bench` failed 3.5 million requests and never recovered. Gateways and generators had reached their limit of 20,000 descriptors.

## Causes

- **The generator** kept every connection that it had opened. A gateway that stalled soon had all workers, so after each had stalled once, there was a connection per worker and gateway.
  A connection that had failed over also stayed with the next gateway in the list for good.
- **The gateway** evicted from 16,384 connections on, whatever `RLIMIT_NOFILE` was. It did not count evicted connections that were still open, or the second descriptor of one that waits for its peer.
  At the limit it neither evicted nor accepted, and could not dial a node that had restarted. Requests then waited 15 s in its accept queue, and held the generator's workers.

## Decision

Client connections leave 3,500 descriptors, or half of a smaller limit. While they have the rest, the gateway evicts and does not accept, and it cuts the evicted ones that still wait for their peer.
The generator gives a gateway at most twice its share of the connections, and fails over as the clients do.

| option, reasoned only | verdict |
|---|---|
| Document a higher limit | The example units have one. A default must work without them. |
| Allow a quarter of the limit as connections, which covers three descriptors each | It evicts from 5,000 on here, although few connections ever wait. |
| Refuse the second descriptor when none is left | One tenant's slow peers would fail everyone's large requests. |

## Measurement

One machine: 8 gateways with 768 descriptors, and a generator with 2,500 and 1,024 workers, at 4,000 requests/s with affinity. The gateways restart in turn, and after each, another is paused for 2 s.
Failed requests of 220,251, one run each:

| | old gateway | new gateway |
|---|---|---|
| old generator | 20,089, with timeouts and 503; gateways logged `EMFILE` 358 times | 21,790, all connection errors, as the generator ran out of descriptors; no `EMFILE` on a gateway |
| new generator | 0 | 0 |

So the generator caused the collapse, and the gateway passed it on to other clients. A first attempt reproduced nothing, because it paused each gateway just before its restart, which closed the connections.
`TestGatewayWithMoreConnectionsThanDescriptorsServesAndDialsNodes` covers the gateway; the old one fails two of its three cases.

**Limit.** If thousands of open connections begin to wait at once and none is accepted, they can take the reserve for up to 2 s.
