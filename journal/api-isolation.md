
Lanes bound threads, not work. Profiles of three nodes with 2,500 cohorts showed where the work went:

| Cost | Evidence | Change |
|---|---|---|
| Explanations on the gate's thread | 190 of its 193 samples, about 30% of its time, despite a cache of 250 ms | One is reused for 20 times its computation time. The verdict that an advance checks keeps 250 ms |
| TLS handshakes on a follower | 354 of 492 samples of its request threads. The JDK pools 5 connections per server | The pool has 128 |
| Export pages | The leader had 472 young collections and 72 concurrent phases, the followers about 220 and 20. A page of 7 MB is a humongous array | One page at a time, in small chunks, with a pause as long as the page took |
| Progress and cluster status | Each poll queried other nodes | Polls within 250 ms share a query |

Smaller export pages looked simpler, but each page reads its whole segment, and a partition keeps only four readers.

We measured the changes only together, with one run each at 42,000 robots on a shared machine. Freshness here is the servers' own
histogram, which omits the simulated robots' lag.

| Servers, robots and clients | Freshness p99 | Median poll | Polls refused |
|---|---|---|---|
| Before, on 10 cores; exports already one page at a time | At most 1.5 s | 1.8 to 2.2 s | 92 |
| After, on 10 cores | At most 0.5 s | 113 to 145 ms | 0 |
| After, with the clients on 3 other cores | At most 0.2 s | 39 to 65 ms | 0 |

The rollout page took 1.39, 1.15 and 1.14 s in those runs, and 0.51 to 0.67 s with 3,000 offline robots in 2,500 cohorts.
