# Freshness during a replay, and the concentrated storm's CPU

## Problem

`load/replay.yaml` stored 32.4 million reports in 5 s, where 60 s are allowed, and had a freshness p99 of 317 to 349 ms
against 250. Three hours of reports fit a robot's credit, so each of 3,000 robots sent all of them in its first frame. The gateway
paced them towards the partition, but first had to decrypt and validate them, on the threads that ran the other robots' handshakes.

## Options

| Version | p99, ms | Replay, s | Runs |
|---|---|---|---|
| Before (`ab73369`) | 269, 379, 295 | 5.6, 5.3, 5.0 | Idle 32 vCPUs, seeds 1011 to 1013, alternating with the next row |
| The agent delays its backlog by up to 15 s, and gateways flush after 50 ms (`e92de3c`) | 269, 201, 228 | 16.8, 19.4, 14.9 | |

On 10 vCPUs those two changes gave 571 to 383 ms. They were not measured apart. Part of the gain is the longer window: the worst
5 s still had a p99 of 227 to 299 ms, and later ones 131 to 145 ms.

The delay had a leak. The spool merged new reports into its newest block, which therefore counted as current. Up to 4,096 late
reports per robot went out at once, and on the lane for current reports. Since `d5089d0`, reports join a large block only once
they are late. The second merge can move a late report's time by another 0.5 s.

The delay grows with the spooled bytes, so a roaming gap adds almost none. A fixed delay would hold back every short outage.
Each connection draws it anew, which is the likely reason why `replay-flood.yaml`, with its broken connections, took 59.9 s
instead of 4.7 s (one run on 10 vCPUs). Keeping the first deadline across reconnections should shorten that, and was not tried.
Smaller handshake batches were not tried: with the threads' 15 ms sleep, they would slow a mass reconnection.

## Flush delay against CPU

The 80 ms from an acknowledgement to the next batch were meant to keep the gateways in phase, so that they share replication
rounds. Three clusters of six nodes and 7,000 robots ran at the same time on 10 vCPUs, once each. The figures are the cores of the
threads that batch, replicate and apply reports, in the last complete 17 s window.

| Delay | Cores | Kept |
|---|---|---|
| 80 ms | 0.273 | |
| 50 ms | 0.279 | Yes. Without a replay, the p99 at 42,000 robots is about 135 ms |
| 20 ms | 0.318 | No: 0.04 cores, which the concentrated storm cannot spare |

## The concentrated storm

It used 2.84 to 3.03 cores, where the spread storm used 2.5. The guess was that hot robots cost more. They do not: the storm begins 12 s
after the fleet has connected, so its minute includes JIT compilation and the prefetch of stage 2. With 21,000 robots, the
optimizing compilers took 0.42, 0.18 and 0.13 cores in its three thirds.

These options ran side by side on the nodes of one cluster of 42,000 robots, on 10 vCPUs, once each.

| Change by itself | Cores per node | Kept |
|---|---|---|
| Heap regions of 8 MB instead of 1 MB | Concurrent marking from 0.02-0.05 to about 0.01 or less, on nodes with a partition. Humongous allocations had started a cycle every 10 s | Yes |
| Sleep 30 ms instead of 15 | Connection threads 0.318, against 0.327 and 0.337 | No |
| Two connection threads instead of four | 0.309 | No: it would halve the threads of a fan-out |
| Scan the sessions once a second | 0.329 | No |
| Huge pages for the heap and `malloc` | 0.315; in another run 0.229 against 0.234 | No |

Half of the connection threads' time is the acknowledgement, and two thirds of that the `send` system call. Only fewer acknowledgements
would gain much, and [the silence timeout](gateway.md#cost-per-frame) rules that out.

## First result: the CPU target is met, and freshness got worse

At `f6e8889`, on the idle machine, the concentrated storm used 2.67, 2.42 and 2.95 cores. But its freshness p99 was 379, 251 and 395 ms,
where it had been about 200, and that of the replay was 571, 743 and 683 ms. In the replay the excess is all in the first 5 s.

One more run each gave 871 ms at `2728c01`, on a busier host, and 329 ms at `d5089d0`. So the loss probably came with `0c014d0`, which
cut [ingest's CPU time](ingest-cpu.md), and not with the spool change. The cause is not known. A comparison of four commits on 10 vCPUs
showed only the simulator's lag, and a profile missed the burst. The next experiment is to give a single partition its own thread again, instead of
that of the Raft sockets.

The measurement can also overstate a slow acknowledgement. When one covers two frames, the simulator charges both with the later
one's storage time, and a reconnecting robot's first frame has 30 summaries.

## The cause: stalls of the partition's thread

The shared thread was the wrong suspect. A log of every task over 25 ms showed a snapshot capture of 172 ms on the leader, directly
followed by captures of 200 ms on both followers, which learn of the commit later. A summary batch then took 336 ms. The longer snapshot
interval of `0c014d0` had probably moved the first capture into the measured window. In the concentrated storm, the start of the rollout
stalled the leader for 369 ms and caused an election. Both ran code for the first time: a second capture of the gate's monitor took 20 ms,
against 150 to 190 ms.

Each row is from one run with that log.

| Change | Effect | Kept |
|---|---|---|
| Refresh a robot's snapshot when it changes | That part of a capture, from 34-81 ms to under 1 ms | Yes |
| Each replica draws its snapshot interval | Captures are seconds apart instead of consecutive | Yes |
| The agent drops summaries over 15 s old | Half as many after a 30 s outage. Not measured by itself | Yes |
| The first snapshot at 1/16 of the interval | Replay p99 from 339 to 203 ms, with the three above. But that capture met the fleet's handshakes, and took 446 ms | No |
| Intervals that grow fourfold from 1/256 | Captures under 70 ms from the third on. The rollout's start still gave a p99 of 289 ms | No |
| A synthetic rollout when a node starts (`GateWarmUp`) | First capture 29-42 ms, start of a rollout 117-191 ms and no election, p99 138 ms. It takes 1.2 s on a worker | Yes |

Rollouts are rare, so in production the gate's code would be uncompiled for a node's first one, however long it has run.

All together, alternating with `6cc81be` on an idle machine:

| Freshness p99, ms | Before | After |
|---|---|---|
| Replay, `d6e03f2` | 309, 213, 651 | 180, 152, 184 |
| Replay, `761405c` | 181, 463, 283 | 154, 329, 147 |
| Concentrated storm, `d6e03f2` | 277, 261, 327 | 141, 142, 138 |
| Concentrated storm, `96e5650` | 236, 261, 519 | 138, 135, 133 |
| Ten times the storm, `761405c` | 255, 177, 238 | 147, 149, 144 |

One concentrated storm before the change had an `evidence_to_revert` of 1.8 s, with a p99 of 327 ms. In stage 1 the reference gate can
alarm an event or two before the cluster's, which is the likely cause.

A reconnection now redraws the backlog's delay only after an outage of 10 s. `replay-flood.yaml` then took 16 s. But `replay.yaml` took 53, 37
and 15 s: robots that are offline for other reasons return during the replay, and each extends it by its own delay. With a limit of 10 s
instead of 15 it took 23, 17 and 15 s, on other seeds.

Huge pages were measured a third time, on one of three gateways: 0.346 cores for its connection and forwarding threads, against 0.365
and 0.373. Three small gains in a row made them the default.

The simulated link delivers frames that were sent into an outage, and so does TCP. In a network namespace, bytes that were written and
closed during a 12 s outage arrived after it. On a standby connection, which has no idle timeout, their ages would make late reports
look timely. Robots now close with `SO_LINGER` 0, and then nothing arrived.
