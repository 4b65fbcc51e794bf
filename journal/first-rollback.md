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

## A second attempt

The runs had 14,000 robots on 10 cores of a machine with a load average of 30 to 80. In the 200 ms after the order, one profile had 0.6 CPU seconds in the
robots' threads and 0.5 in the compilers of six processes. With 7,000 robots on the same cores, and as many per thread, `saved_to_revert` was 62 to 111 ms
in four rollbacks. So the tail follows the competition for cores. The cells are `saved_to_revert` in ms.

| Step | First rollbacks | Later ones | Kept |
|---|---|---|---|
| Before | 254, 282, 291 | 230 | |
| Only Shenandoah with huge pages in the workers | 294 | 274 | No |
| The controllers create and discard an order at their first rollout; the saved directive waits with the standbys | 251 | 182, and 948 with a lag of 811 ms | Yes |
| Also three times the standby delay once the order is saved (commit "Let the reverts of a saved rollback go first") | 254, 263, 259 | 220, 186, 189, 152 | No. It adds up to 200 ms behind a frozen gateway |
| Also all compilers at nice 19, with either delay | 151, 233, 287, 138 | | No. Its effect on a saturated restart was not measured |

The rehearsal shows only in the log of loaded classes: the leader's first class of a rollback was loaded 8 ms before it logged the order, instead of 20 and 29 ms.
Most runs of the last three rows had a four times longer warm-up in the workers, which gained nothing and was dropped.

## A third attempt

`perf` traced first rollbacks of 7,200 of 14,000 robots, on 10 cores of a host with a load average of about 30. The cores were saturated for 300 ms:

| Part | CPU time in those 300 ms |
|---|---|
| Orders on active connections: about 30 µs at the gateway, half of it in the kernel, and 45 µs at the robot | 0.55 s |
| The gateways' copies on standbys, and saved directives | 0.37 s |
| The robots' other work: those copies, reports, and saving state | 0.7 s |
| Compilers of six processes | 0.56 s |
| One young collection of a server | 0.09 s |

The simulated robots lag because a thread reads all its ready sockets before its next timer. The agent core has no hot spot: its time is cache misses.
From the reference gate's alarm to the order takes 16 to 42 ms when both gates alarm on the same event or look. With the storm's 2.5 cores, the roofline
on such a machine is therefore about 35 + 75 ms.

The cells are the times from the order to the last revert in ms, with one node with all roles and one gateway. Each is one run.

| Step | First rollbacks | Later ones | Kept |
|---|---|---|---|
| Before | 271; with three nodes 290 | With three nodes 140 | |
| Standbys wait four times as long once every gateway has acknowledged the order | 192 | | Yes |
| Also Shenandoah with huge pages in the workers | 199; 338 under the profiler | | Yes. Side by side, a worker's robots used 3.6 CPU seconds instead of 5.7, both during a collection |
| Also a warm signature check, and [two compiler threads](power-loss.md) | 217; 194 under the profiler | 156, 164 | Yes. No gain shows here. With an agent's compiler options, the first check took 7, 7 and 21 ms instead of 18, 20 and 24 |
| Small messages encoded into an array (`ebdbc39f`) | | | No. The guess was that only the direct encoder creates a `CharsetEncoder` per string |

With 42,000 robots on 32 idle cores, all of these together took `saved_to_revert` from 217 (272) to 178 (191) ms, and the robots' lag from 219 to 99 ms. Part of that is the workers'
collector, which is not the product's gain. The rest of the fall of `evidence_to_revert`, from 308 (753) to 211 (213) ms, is mostly that no run missed its look.

**Standbys.** The second attempt had rejected a longer delay, because it costs that much behind a frozen gateway. The gateways already acknowledge each order
to the controllers, so those now report who has not, and a standby's `Hello` names the robot's active gateway. The robots of a missing gateway get their copy
in half the earlier time. The price is up to 400 ms instead of 100 for a robot whose own connection stalls, or whose standby has an outdated name.
With four gateways and a frozen leader, `evidence_to_revert` was then 301 and 366 ms.

**A killed leader** remains slower than a frozen one. The followers ordered the revert after 114 to 201 ms, but the node's robots close their
sockets, activate their standbys and resend during the fan-out. The robots learned of the closed sockets over 700 ms. With a third of the robots on the killed node, the last revert
followed the order by 618 ms before these changes, under the profiler, and by 583 and 359 ms after them (794 under the profiler). A follower also described its evidence again at every review for a second, which took
0.3 cores, and no longer does. That was not measured apart.

**The missed look** was left. The cluster lacks the last 30 ms or so of events at a look, and every option in [The look](#the-look) still either spends error budget or
only moves the figure. The difference has both signs: in one of these runs the cluster alarmed 266 ms before the reference gate.

**Page faults.** In one trace all three partition threads stalled for 50 ms as the open segment's buffer doubled into heap that had never been touched. Touching the heap at the start
would move that cost into every restart, and was not tried.

## A killed partition leader

One run on a starved host had an `evidence_to_revert` of 1.6 (2.8) s, against 0.7 s in the first release. These runs had 7,000 robots on 10 cores:

| Incidents per robot-hour | `1197fe1`, ms | Current, ms | Deciding rule |
|---|---|---|---|
| 6, which gives the events of 42,000 robots | 488, 338, 81, 59 | 291, 696, 121, 194 | A look |
| 1 | 422, 107, 403, 215 | 1,635, 761, 221; one rollback preceded the fault | Gross harm |

The election took about 0.3 s. In the slowest case the alarm came 1.4 s after it. The likely cause is that the gross harm rule's score drains during the
gap, and at few events a second it needs long to cross its threshold again. A gap of over 1 s is drained twice, by the clock and by `announceGap`, which
would explain the starved run. On an idle machine, 42,000 robots then took 612, 275 and 162 ms. Draining only the part that the floor of 0 absorbed was not tried.

## The look

Looks happened at whole seconds, on the events that have arrived. In this scenario the deciding look has about 40 harmful events and is
barely significant. The cluster lacks those of the last 70 ms or so, which is the likely reason why it often passes a look at which the
reference gate alarms. Its own alarm then comes 0.4 to 1 s later. Of seven no-fault runs with both figures, in which the reference alarmed at a look,
four missed it. In one more the cluster alarmed first.

| Option | Why not |
|---|---|
| Run each look 100 ms late | It improves `evidence_to_revert` and not `onset_to_revert` |
| Repeat a look when late events arrive | It spends the error budget twice |
| Run the rate rule's test for a sudden tenfold rise in wide stages too | Built and dropped. At 0.2 takeovers per robot-hour, so that whole seconds resolve the delay, 40 trials ended at the same times with and without it: gross harm decided 30 and looks 10. Against controls, x10 on half of the fleet yields about 0.4 nats per event, so every rule needs 50 or more events, or about a second |

Two changes were kept, and not measured apart: windows whose ends spread over each second, and **urgent batches**. A gateway sends its
summaries at an incident, the leader proposes them at once, and counts are published after 10 ms instead of 20. The trigger ignores the model.
With canaries alone as triggers, the data at a look would tend to end on a canary's event. Named counters do not trigger, because a
gateway cannot tell an incident from a completion. On separate machines in stage 1, where the fan-out is small, `evidence_to_revert` went from a median of
129 ms (three rollouts) to 102 ms (twelve), and the cluster alarmed before the reference gate in three more. In the report storm it went from
854 (1,157) to 319 (357) ms, with 0.08 more server cores, on other seeds and with other changes in between.

## Stage 1

Three rollouts with x10 in a storm had taken 7.8, 18.7 and 15.7 s, against 7 s in virtual time. The pipeline was not the cause, since the
last revert followed the reference gate's alarm by 0.13 s. Both gates had the same fault: they were created just after the stage began, so
the rate rule tested only late onsets ([rate-rule.md](rate-rule.md)).

Afterwards, 15 rollouts (`e0c82f69`, seed 5102) took 1.8, 2.4, 4.0, 4.2, 5.2, 5.5, 5.7, 5.7, 7.3, 8.0, 8.7, 10.6, 14.9, 19.8 and 23.3 s. The rate rule
decided after 3 to 11 events. The three slowest had 11, 8 and 9 events in about two robot-hours each, half of the mean rate. Three rollouts
therefore say little about this figure.

## A replay hid the rise

With `load/all-three-failures.yaml` (`e0c82f69`, seed 5101), `evidence_to_revert` was 2.9, 2.0 and 1.2 s. The orders came 1.3, 0.9 and 0.04 s after
the evidence. The guess was the frozen leader, but the followers had acted at once. The alarms were late: the replay brought over 1,000
events of the last minute, so the looks saw ratios of 3 to 7 instead of 10. The gross harm rule ignores late events, but counted them in
the preceding rate, and so found the rise not sudden. That disabled it for 30 s after any large replay, also at 100%, where nothing else is fast. It now
counts only timely events. Late events still dilute the short looks. The next three rollouts (seed 5103) took 2.0, 1.1 and 0.7 s, but looks decided all
three, so that gain is not the fix's. Only its unit test shows its effect.

## The last robots behind a frozen gateway

In three of six rollbacks with a frozen node, on a machine that two fleets shared, the last robot reverted 1.7 to 2.1 s after 99.9% of them.

| Guess | Test | Result |
|---|---|---|
| Robots that return from a dropout | 30 times the dropouts, 9,000 robots | No tail |
| Gateways evict standbys near their socket limit | The logs of a saturated run with 42,000 robots | No eviction |
| Standbys are missing after overload | A trace of each robot's connections on a saturated machine | Yes. Some had none for 40 s, because their dials timed out, probably in the simulator's own queue |

A robot without a standby noticed a frozen gateway only at every second frame, and then waited up to 0.9 s more before it dialled. It now
requests an answer to every frame and dials within half a timeout, which bounds its delay at about 1.4 s plus a handshake, instead of 3.1 s.
The wait for a standby after a slow handshake is now at most 20 s instead of 94 s. These were not measured apart. Frames more often than once a
second would add load exactly when no robot has a standby, after a mass reconnection.

## Power loss

With 42,000 robots on 16 cores, the first robots connected about 8 s after the servers' start, and the rest at 2,800 a second, with the servers at 11 cores.
A restarted node with 2,700 robots had spent 7.5 CPU seconds in its compilers, 4 in its start and about 2 on connections. In the few samples of those,
a third of the time was the parsing and verification of the robot's certificate in Java. Class data sharing and native verification were not tried. [power-loss.md](power-loss.md) has a later profile.

## A real agent

On an idle 4-core machine, before the signature check was warmed up, a control process left the model 28 to 48 ms after the controller issued the agent's first order,
and 17 to 23 ms after its second (four agents).
