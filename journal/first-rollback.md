# The first rollback of a process

## Problem

With 42,000 robots on one idle machine, `saved_to_revert` had grown from 201 ms in the first release to 1,188 ms, and the simulated
robots lagged by 783 ms. The guesses were the robots' state writes, a storm of standby swaps, the history recorder and cold code.
Only the last was right. Flight recordings of all 13 processes showed:

| Finding | Size |
|---|---|
| The first order reached unlinked lambdas and unloaded classes inside compiled methods, which `PerMethodTrapLimit=0` does not prevent | 200 compilations and 4 s of compiler time in one server, within a second. The machine was 93% busy |
| A gateway built and compared a directive per cohort and connection, and flushed after the last write | 90 ms until the first robot had an order |
| A worker's collection had begun at 91% of its heap | 7,000 robots stalled for 367 ms |
| Dials | No rise, so no reconnections |

## Changes

`saved_to_revert` in ms. The 12-core runs had 14,000 robots and shared their host; the others had 42,000 and an idle 32 cores.

| Step | Machine | Runs | Kept |
|---|---|---|---|
| Before | 12 cores | 1,029; second rollback 584 | |
| Cohorts share states and comparisons; orders go without an unchanged directive and are flushed one by one; no lambdas on that path; classes load at the start | 12 cores | 479; second rollback 321 | Yes. Not measured apart |
| Less inlining; the workers' compilers yield; a soft heap limit | 32 cores | 408 | Yes |
| Workers warm up the code for orders | 32 cores | 349, 365, 270 | Yes |
| Standbys wait for up to 100 ms | 32 cores | 204, 330, 223 | Yes, in proportion to the burst |
| Servers' compilers at nice 10 (the second run of the last two rows) | 32 cores | No gain | No |
| Two compiler threads (the third run) | 32 cores | Within the noise | No |

A higher `ZAllocationSpikeTolerance` was a mistake: the rollback's own allocations then started a collection.

**Inlining.** The optimizing compiler took half of a server's CPU time in its first 70 s. Five gateways of one cluster ran side by
side, once. The figures are CPU seconds.

| Options | Compiler, until the storm | Connection threads, in the storm until the alarm |
|---|---|---|
| None | 25.5 | 1.89 |
| Levels 4, hot methods of 100 bytes, compiled code of 1,000 bytes (kept) | 12.4 | 1.94 |
| 6, 150, 500 | 11.6 | 2.03 |
| 2, 60, 500 | 9.3 | 2.24 |
| Default trap limits | 27.4, and 2.1 instead of 0.2 around the rollback | 1.79 |

With twelve metrics the kept limits cost the partition's thread about a fifth more, or 0.1 cores.

## A standby that did not deliver

With a frozen gateway, 99.9% of the robots reverted in time, and the last ones 2.1 s after the fault. No robot had dialled, so they had a
standby. A standby learns of a new stage with its next heartbeat, up to 30 s later. Until then the gateway compared the order with a
state that had no candidate, and found nothing to withdraw. It now also compares with its previous view. This is the likely cause of
the tail that [revert-orders.md](revert-orders.md) left unexplained.

## Roofline

A profile on the shared host gave about 30 µs per write at a gateway, most of it in the kernel, and about 100 µs per robot in a worker,
much of it cache misses. For 21,600 robots that is 2.8 CPU seconds. The storm leaves about 23 cores, so the limit on one machine is about
120 ms, against 253 measured. The median robot reverts after 83 ms. On separate machines the 99th percentile was 216 ms in one run.

## What remains: the look

Looks happen at whole seconds, on the events that have arrived. In this scenario the deciding look has about 40 harmful events and is
barely significant. The cluster lacks those of the last 70 ms or so, which is the likely reason why it often passes a look at which the
reference gate alarms. Its own alarm then comes 0.4 to 1 s later. Of seven no-fault runs with both figures, in which the reference alarmed at a look,
four missed it. In one more the cluster alarmed first.

| Option | Why not |
|---|---|
| Run each look 100 ms late | It improves `evidence_to_revert` and not `onset_to_revert` |
| Repeat a look when late events arrive | It spends the error budget twice |
| Flush the summary lane at each incident | Not built. It should halve the misses, and would multiply the replication rounds. It is the next experiment |
