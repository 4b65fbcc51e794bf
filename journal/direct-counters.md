# Evidence that does not wait for storage

**Problem.** The gate saw an event only after a majority of its partition had fsynced it. With two of three ingest nodes down or stalled,
`9eedafde` rolled nothing back for 54 to 152 s, and half of the canaries then got the bad model again. Between regions, the partition's
round trips put 390 to 570 ms between the reference gate's alarm and the first order.

[Evidence](../docs/evidence.md) describes the result.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Count before the commit, on a surviving replica | Blind when every replica is down or the partition is overloaded |
| Send summaries to the controllers, and drop each once it is stored | Works with old agents. But a partition ignores replayed reports over 60 s old, so the counts and working time of a longer outage would fall again. A gateway could not coalesce either |
| Only counters count, and the agent stores them | A report can be stored while its counter is lost in a power loss. Offline hours, reboots, moves and restores would each need a second solution |
| The partition derives counters by summing reports | A sum cannot tell a replayed old event from the new one that a gateway has sent |
| **Counters inside the summaries, guarded by the scored ranges** | |

Inside a summary, a counter inherits its order, acknowledgement, deduplication and routing after a move. It names the reports that it covers,
and the partition applies it only if none of them has been scored. Otherwise the summary counts alone, as before. So every report
counts once, by whichever of three forms comes first, and an agent needs no durable counters.

Controllers must agree on cumulative counts, because a leader saves them as origins. The distinct filter depends on the order of different
robots' events, so no controller can compute it. A controller therefore adds only the unstored difference to the partition's totals, and
filters that provisionally.

## What went wrong on the way

- **The last block before an outage.** It was stored without its summary, and scored 15 s later. That made the partition reject the counts of the whole
  outage for 10 of 80 robots, and their events became stale. A scored block without events now extends its activation.
- **Summaries in flight** were 100 s old when they were stored, and their working time was dropped. Counted work is now never stale.
- **Late working time drains the detectors**, to offset the burst of events that comes with it. With direct counters there is no burst, and a slow disk
  would have doubled the drain. It is now scaled by the share of events that the partition brings first.
- **Late blocks waited behind timely ones** for their counts, for up to 15 s. They have their own queue now, and wait 3 s.
- **A split counted an event twice** on a controller, for 100 ms, in one of 120 seeds. The parent had scored it from a raw report, and its notice of that
  was not part of the state that the child inherits.
- **A robot that left its partition** before its last counter was published had those events counted twice, until its next event (`GateCountRun`, seed 20140).
  The partition now tells the controllers to drop their copies when it removes a robot.
- **A fixed window per gateway** would let 100 gateways queue 400,000 counters before an order. They now share 32,768.

## A controller that starts during the outage

At first it ignored the counters, because it had no stored totals to add them to. Only the last of these options was built.

| Option | Why not |
|---|---|
| Ask a surviving replica, or another controller, for its counts | Blind when all of them have restarted, which is the case of a power cut |
| Checkpoint the counts on the controller's disk | Depends on storage again, and a new or long absent controller has none |
| Announce the events, and keep the totals at 0 | Rules that compare announced events with cumulative working time would see a rise without end |
| **Count from zero, save nothing, and restart the gates when the partition publishes** | |

A robot's first counter can hold days of events, so each copy says what its own summary has added, and the controller counts only that.
An origin treats a provisional cohort as it did an unknown one. The restart costs the scores since the controller's start, once for each partition that
was silent then. It also ends an open confirmation of gross harm, whose probe then continues as an ordinary one.

## Components

| Option | Verdict |
|---|---|
| One model id for each combination of models | Every reader of a model's counts would have to sum the combinations, and a cohort keeps only six models |
| One set of counts, with the other components' models beside those of `main` | Smaller updates. But a cohort's totals would mix the components' crashes, which then count for the controls of every other rollout |
| **One set of counts for each component** | The gate's rules need no change. Only the set of `main` follows the activations, so the sets cannot disagree on what a counter adds |

## Measurements

One run each of `scenarios/limits/`, with all processes on four cores that other work shared. No history had a violation, a lost report or a double one.

| Scenario | Robots; seed | Onset to the last robot's first revert | `evidence_to_revert` | Robots that got the model back |
|---|---|---|---|---|
| `ingest-killed` | 1,000; 4511 | 4.0 s | 670 ms | 0 |
| `ingest-stalled` | 1,000; 4512 | 2.7 s | 412 ms | 0 |
| `watch-ingest-killed`, without the storm | 7,000; 4515 | 2.9 s | 1,610 ms | 0 |
| `watch-ingest-killed` | 1,000; 4513 | 1.1 s | None | **792** |

The runs with 1,000 robots had 30 incidents per robot-hour. After the promotion, the first revert is a probe's, and the rollback awaits its
confirmation on the old model: 881 ms in the third run. In the last run the fleet had seven sites, and the gate confirmed nothing during
the outage. Its probe then returned cohorts to the model, and rolled back after 356 s. The outage is not the cause of the returns: without it,
the same seed returned 575 robots, and rolled back after 34 s.

In virtual time, with the distances of `scenarios/regions/storm.yaml`, 80 robots and four seeds, each of 80 events was timed from its report
to the leader's gate. That omits all CPU time.

| Transport | Median, ms | 90% | Slowest |
|---|---|---|---|
| Direct | 49 to 67 | 82 to 97 | 87 to 100 |
| Through the partition | 180 to 221 | 252 to 276 | 319 to 398 |

Harm that starts as all servers restart was reverted after 5.9 s in virtual time (80 robots, one seed), which omits all CPU time. One run of `restart-all` with 1,000 robots
on three busy cores took 28.2 s (seed 4601). The first robot connected about 10 s after the restart and the first elections ended after 17 to 22 s, while the servers used
2.1 to 2.5 cores. So that run measures the start of three JVMs on too few cores, and provisional counts cannot shorten it.

Named cohorts, components and the activation log together made `BlockCostBenchmark` slower. The table has microseconds per frame in five alternating runs, with all state in the CPU cache and one component.
Their shares were not measured.

| Delivery | `f0891209` | `d32cff44` |
|---|---|---|
| Prompt | 0.53, 0.58, 0.58, 0.58, 0.57 | 0.65, 0.61, 0.70, 0.60, 0.58 |
| Late | 0.53, 0.57, 0.54, 0.55, 0.49 | 0.64, 0.61, 0.62, 0.59, 0.54 |

`GateCountRun`, which compares every cohort's counts with its robots' own, failed in 2 of 200 new seeds once reports named their cohort (20102 and 20140). With both fixed,
it passed seeds 30001 to 30300 at `d03bada4`, and 50001 to 50150 at `d32cff44`.

Keeping each robot's unstored counters beside its stored ones, instead of in a hash map, gained nothing measurable in `CounterFloodBenchmark`.

## Three rollouts of each case

[Evidence](../docs/evidence.md#measured-delays) has the method. `restart-all` ran `46757c1f`. The others ran `7067172a` with "Let the direct rules decide gross harm before a probe takes
their data", so they lack the later changes to the probes' periods. The machine's load was 50 to 130 on 32 cores.

| Scenario; seed | `onset_to_revert`, s | Evidence to the last robot's first revert, ms | Stored once, % | Aim |
|---|---|---|---|---|
| `ingest-killed`; 31016 | 3.4, 3.2, 5.5 | 513, 489, 864 | | 1 s: met |
| `ingest-stalled`; 31017 | 3.4, 4.1, 3.5 | 509, 762, 320 | | 1 s: met |
| `watch-ingest-killed`; 31018 | 4.4, 4.4, 4.9 | 2,189, 412, 416 | | 1 s: missed |
| `watch-ingest-stalled`; 31013 | 4.5, 6.5, 3.8 | 665, 1,950, before the reference gate | | 1 s: missed |
| `uplink`; 31015 | 5.3, 7.2, 372 | 1,562, 419, none | 88.3, 93.9, 93.7 | 10 s: missed. 85%: met |
| `uplink-replay`; 31014 | 5.0, 3.4, 4.7 | 1,018, 553, 571 | 76.0, 77.2, 77.5 | 10 s: met. 85%: only of the time with a link |
| `restart-all`; 31019 | 11.7, 12.1, 16.6 | 8,310, 9,462, 12,518 | | 15 s: missed |

The 1,950 ms coincided with the start of another cluster on the same cores. The cause of the 2,189 ms was not examined. A restart is mostly the start of three JVMs:
in an earlier run beside other work (seed 31002, 15.1 s), the first election ended 8 s after the restart. A run of `watch-ingest-killed` with 2,000 robots (seed 31011) had 939 ms and no return, and then ended at a needless probe.

**Needless probes are frequent at these incident rates.** Three of these 21 rollouts, and that run's second, had one before the onset, within 30 s of the robots' switch.
One had 5 events in 62 robot-seconds for a cohort of 114 robots, with the controls at twice their baseline. The guess was that events reach the gate a second or two before the working time of a new model. [It was mostly wrong](needless-probes.md).

**Such a probe can hide real harm.** In the third rollout of `uplink`, a probe of the site withdrew all 532 canaries 33 s before the onset, and cleared after 77 s with "0 periods".
They all returned to the tenfold model. No rule of the stage or the site decided. Probes of single cohorts began after 25 s and had withdrawn them all after 70 s, and the rollback needed their proof.

## Three rollouts again

The first six rows ran `de69f666` with the change of `e271b29c`, before the last changes to the probes' periods, and the others `875e8db3`. They had a raised priority on four cores, at a load of 90 to 210. Two runs shared those cores, except in the last two rows.

| Scenario; seed | `onset_to_revert`, s | Evidence to the last robot's first revert, ms | Stored once, % |
|---|---|---|---|
| `watch-ingest-killed`; 46201 | 3.4, 4.6, 4.3 | 1,670, 232, 189 | |
| `watch-ingest-stalled`; 46202 | 4.2, 4.2, 3.2 | 362, 1,105, 1,168 | |
| `ingest-killed`; 46203 | 4.3, 2.8, 2.8 | 399, 359, 399 | |
| `ingest-stalled`; 46206 | 4.9, 3.6, 2.5 | 1,524, 401, 151 | |
| `uplink`; 46204 | 5.9, 4.3, [no rollback in 10 minutes](needless-probes.md#what-remains-the-imported-baseline) | 757, 493, none | 94, 94, 93 |
| `uplink-replay`; 46205 | 15.4, 3.8, 5.4 | 12,173, 741, 2,124 | 66, 77, 75 |
| `uplink`; 46207 | 6.9, 3.1, 2.8 | 635, 511, 43 | 88, 95, 94 |
| `restart-all`; 46208 | 18.8, 12.5, 18.4 | 9,909, 10,470, 16,589 | |
| `uplink-replay`; 46209 | 3.3, 3.9, 4.6 | 961, 592, 440 | 76, 77, 78 |

In the rollout with 1,670 ms, the first order followed the reference gate by 248 ms, and the simulated robots' process then lagged by 1.5 s. In the one with 12,173 ms it lagged by 5.6 s, while another cluster started. The 1,524 ms
had 1,024 between the saved rollback and the last revert. The 1,105 and 1,168 ms were not examined. The first rollouts of seeds 46205 and 46207 measured a low load, and so had links of 4.0 and 2.4 Mbit/s instead of 5.
Needless probes of one or a few cohorts remain frequent at these rates: all three rollouts of `restart-all` had some. Nothing was changed for the replay, whose robots needed 33 to 43 s until 99% delivered again (seed 46205).

**A proof with the leader killed** (`scenarios/probe-site.yaml` at `875e8db3`, one run each, no violation). A site with tenfold takeovers left the model after 70 s, and was rolled back after 649 s and 7 returns (seed 46302).
With x500 it left after 0.9 s, and was rolled back after 224 s and 6 returns (seed 46303). The length of each return was not measured. Before the last changes to the periods, the first case was still undecided after 13 minutes (seed 46301).

## What remains

| Gap | What it needs |
|---|---|
| A crash as a critical event | The gateways' gauges list the unstored crashes, which suffices for the crash rule. A gauge is up to 1 s old, so it can repeat a crash that has just been stored, and a count of two would roll back on one. An exact count needs a counter that the partition publishes |
| A flood of 1,000,000 robots | Each copy of a counter costs the gate's thread about 2 µs, mostly in cache misses (inferred). The gateways' window bounds their copies, but the partitions' 500,000 a second would fill the thread. They now [wait and pause](gate-thread.md#bulk-rows-wait-for-alarms), so their counts would become stale |
