# Keeping the API open for a rollback

## Problem

In the first release, 93 stalled requests or 2,000 idle connections made `rollout rollback` fail. The server had one pool of
96 threads, read bodies on them, and stopped accepting at 2,000 connections. Through HAProxy the command failed two times
in three, because it dialed the leader's own address. A frozen first endpoint cost 5.4 s.

## Server

| Option | Verdict |
|---|---|
| Shorter timeouts, more threads | Only moves the number at which it fails |
| A second port for rollbacks | Every firewall and balancer would need it, and idle connections can fill that port too |
| Asynchronous handlers throughout | The CSV parsers and the streamed responses block by design |
| Jetty's `EagerContentHandler`, one `QoSHandler` per lane, and eviction of the oldest idle connection | Chosen |

Eager loading alone is not enough: buffering the 1 MiB that JSON may have on 2,000 connections exceeds the heap. So it covers
16 KiB, and longer bodies stall only their own lane. An operator's token can still hold the 24 rollback threads with stalled
bodies above that size. We accepted this, since that token can roll back the fleet anyway.

## Client

Racing only the connection, as RFC 8305 does, misses a node that freezes while a pooled connection is open. So whole requests
race under one idempotency key. That changes what a refusal means: it is final only when no other attempt can still take
effect. An attempt therefore asks for permission between connecting and sending, and a refusal waits for those that have sent.

Always letting followers forward would have been simpler. But a request that dies between follower and leader has an unknown
outcome, where a failed direct connection is a provable refusal. The client asks for forwarding only for a rollback, or when
the leader is not among its endpoints.

With the first endpoint stopped by SIGSTOP, `rollout rollback` took 2.1 s in one run on three busy cores, with 2.1 s of CPU time.

## Dashboard

The first version repeated every request on the next controller after 1 s. With 60,000 cohorts, the cohort list takes longer than
that on a busy machine, so each page fetched it three times, and the browser test timed out. A read now fails over only if its
node has answered nothing else for 1.5 s. That test went from 85 s, failing, to 36 s (one run each, on a shared machine).

## Side load

docs/api.md has the figures at 15,000 robots. We did not measure what the lanes gain by themselves. Putting 42,000 robots, four
servers and the clients on one machine with 8 cores and 32 GiB was a mistake: it had no idle time before the side load began.
Freshness p99 then rose to 10 s, with the load generator itself 5 s behind, and the kernel killed a robot process for lack of
memory. That size needs separate machines.
