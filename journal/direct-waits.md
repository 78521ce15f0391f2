# The gateway waits outside of the Go scheduler

## Problem

`small` and `mixed` missed their targets ([full-size-scores](full-size-scores.md)). The suspects were the gateway's allocations, the stream's mutex, copies and the `Keep-Alive` header.
A profile of `small` over streams had none of them above 5%: allocation 4.6%, all copies 2.8%, spinning for mutexes 0.5%. Scheduling, futexes and the runtime's monitor thread had 13%, and 24% on `mixed`. `perf record -p` overstates context switches.

A paced loop sleeps several times a millisecond. Each time that the runtime's poller woke it, the runtime also woke a second thread, which searched for work and slept again, and the monitor thread resumed its polls.

## Method

`experiments/direct-waits/` has the scripts and the losing patches. Two gateways of one cluster took the same load at once, on 5 reserved cores with the generator on 3, while the rest of the machine was overloaded.
`small` had 150,000 keys and `mixed` 12,000, there was no profile-guided optimization, and every answer was checked. A figure is the ratio of the gateways' CPU time per request in one slice of 3 s, and the slices of a cell are from one run.
Steal time was at most 0.1%. **Neither the score nor the tail was measured,** since the machine had no 8 quiet server cores and a generator.

## Decision

While the loop is paced, it waits in a raw `ppoll` of at most 4 ms, and keeps its processor (`eventloop/wait.go`). [event-loop](event-loop.md) had measured a like gain, and rejected it because of that processor. Two rules now answer that:

- The loop waits in the scheduler if a goroutine is runnable or all processors are running. Go 1.26 has metrics for both. So a detached task starts at once, and a saturated gateway loses no processor.
- The runtime's poller watches a relay, which is muted during direct waits. Otherwise each event would still wake a thread. Closing a duplicate descriptor does the same, but costs too much for a choice per wait.

| | `small`, streams, 30,000/s each | `mixed`, streams, 7,000/s each |
|---|---|---|
| direct waits without the first rule | 0.85, 0.83, 0.85 | 0.89, 0.87, 0.92 |
