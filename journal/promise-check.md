# Independent check of the promises

The fault tests and the code came from the same design, so they could share its blind spots. This check started from the
promises in [guarantees.md](../docs/guarantees.md), was made by a model that had written none of the code, and had three
parts: a reading of the safety code and the checkers, a second recorder, and fault runs on separate machines.

## Findings

Each has a test or a run that failed before its fix.

| Finding | Found by | Fix |
|---|---|---|
| **583 robots missed the 30 s limit** when the gateways of one machine were cut off | Separate machines | [Below](#reconnection-under-load) |
| The rollback of a promoted rollout left the model on cohorts that were imported after the promotion | Reading | It covers every cohort that inherited the promotion |
| One control robot with a broken pick counter rolled back a good model: 7 failures in 1.5 h against 39 in 7.3 h were judged as a ratio of 100 | Reading | A robot's attempts are limited relative to the rest of its cohort |
| A deposed partition leader answered an export with an empty last page, so a truncated export looked complete | Reading | It no longer serves such a page |
| Any robot certificate could make the model port buffer responses without bound, and hold any number of connections | Reading, `BadPeerIT` | An unread connection is closed; 8 per robot |
| After a gateway dropped an expired summary, that robot was acknowledged only by heartbeat. Freshness p99 stayed at 1.2 s instead of 0.15 s | Separate machines | Dropped summaries count as finished |
| The simulator crashed once freshness exceeded about 4 s, and the effects of repeated releases multiplied | Separate machines | Both fixed |

The history checker had checks that could not fail. It did not follow a model that a robot first received as known-good, so
it missed a late revert after a recall. It also believed the cluster's gap count, and accepted a late flag on any report.
**The runs below used the checker with these gaps.** All three were closed afterwards, each with a test that fails without the check ([simulator.md](simulator.md#checker)).

The reading found nothing in the Raft core, the restart rule, the grant path or deduplication.

## Real agents

`tools/promise_check/run.py` speaks the control socket and the HTTP API itself, and gives each report a unique value.

| Seed | Violations | Slowest revert after the rollback's response | Last lease expiry | Reports sent / exported |
|---|---|---|---|---|
| 1 | 0 | 1.2 s | 118.7 s | 81,691 / 81,475 |
| 3 | 0 | 3.0 s | 118.6 s | 82,659 / 82,469 |

Every missing report was sent within 2 s of one of the nine SIGKILLs of an agent. A build without deduplication, with a
tripled grant deadline and with a 121 s lease was reported for P3, P2 and P5. The P1 and P4 checks were not mutated.

## Separate virtual machines

Two clusters, A and B, each had three 4-core AMD EPYC machines with one full node and one extra gateway each, and two
8-core machines with 42,000 robots at 420,000 reports/s. Network virtualization took a large share of the servers' CPU
time. They were saturated during faults, A's more than B's.

The fault sequence: power loss of one machine; its isolation from the other servers for 20 or 50 s, in each direction
alone, and from the robots too; five short partitions in 20 s; 20 IOPS on one disk and 100 on all; clock jumps of 5 h on
servers and 72 h on a robot machine; a full disk; power loss of all servers; one machine destroyed and replaced with an
empty disk.

| Run | Faults | Outcome | Reports | Violations |
|---|---|---|---|---|
| Good release, A | All; the storm began during the one-way partitions | Not rolled back | 226.7 million | 0 |
| 10 bad releases, B | Through the one-way partitions | All rolled back; slowest revert 18.7 s | 76.2 million | 0 |
| 13 bad releases, B | Through the clock jumps | All rolled back; slowest revert 6.2 s | 116.6 million | 0 |
| Bad release, A | Full disk during the harm, then power loss of all | Rolled back in 0.8 s | 43.6 million | 0 |

A first run of the good release ended in the simulator's crash, before any fault. No bad release ran with a destroyed
machine. Exports of four sites after each of the first three runs, 6.9 million rows, matched the totals and had no missing
or repeated sequence number.

A scenario saves only a few decisions, which says little about P1. So `writes.py` also created and listed tokens through
four fault sequences: all 15,053 confirmed writes were in every later read, and none of the 578 refused ones took effect.

One full disk stopped the acknowledgement of raw reports in the whole three-node cluster, as designed. Summaries and the
rollback continued.

## Reconnection under load

In the run with 10 releases, one rollback was saved during a 20 s partition and reached its last robot only when that
ended. In the good release, 10,000 robots had no connection for 40 s after a power loss. They connected at about 50 a
second, against about 800 at the start. Neither run broke a promise, but only because of their timing.

The first guess was the agent: a probe of another gateway gave up after 3 s, and then backed off. Longer timeouts were
not enough, as the first column below shows. The kernel had counted 768,000 listen queue overflows on one machine. The
listener shared a thread with thousands of robots and accepted 16 sockets per round, so sockets waited in the kernel until
their robots gave up, and each then still cost a TLS handshake.

A short kernel queue would avoid that, but it would add SYN retransmissions to every failover; it was not tried. Instead
the gateway now accepts everything, queues the sockets unread, and skips those that close meanwhile (`HandshakeQueue`).

Time from a saved rollback of 3,500 canaries to the last revert, with a fault that began a few seconds earlier and lasted
40 s. One run each, with the same seed:

| Fault | Cluster | Longer agent timeouts | With the handshake queue too |
|---|---|---|---|
| One machine cut off from the other servers | A | **37.5 s, 583 violations**; ended by the heal | 20.1 s |
| | B | 22.7 s | 15.2 s |
| Power loss of one machine | A | 11.3 s | 9.1 s |
| | B | 15.4 s | 12.1 s |

A unit test then showed that a socket's close is known only after one poll, so the committed queue waits one more round.
That version was not measured on these machines.

What remains is the CPU time of about 14,000 handshakes on saturated machines. It is far from the goal of 5 s, and the margin
to 30 s is small. Standby connections would move that work ahead of the fault; they were not measured here.

## Second check

Another model that had written none of the code read the changes to the agent and the server roles from `48b88e8` to
`35d1c42`, and the late changes to the tests.

| Subject | Result |
|---|---|
| Statuses wait for the next frame (`d489187`) | This also delayed the report of a switch *to* a candidate by up to 1.25 s, during which `rollback --wait` counted the robot as reverted. That status is sent at once again (`FrameSenderTest`). A switch in progress is still missed |
| The tests of the lost status (`f10cf92`) | Without that fix, `FrameSenderTest` and 9 of 30 whole-cluster seeds fail. The seeds now also compare the observed robot count |
| The checker matches known-good grants by model | Correct: the rollback of another model does not bind such a grant. But it ignores rollbacks before the grant, and only a recall ended a promotion, so a promoted model that stayed known-good after its rollback went unreported. The checker now reports it (`DurableDecisionsTest`), and seeds 1 to 300 and 770001 to 770100 pass |

These runs used `81b818d`, which has the agent's fix but not the checker's. They shared 14 cores of a loaded machine, and
each ran once.

| Run | Seed | Result | Violations |
|---|---|---|---|
| `tools/promise_check/run.py` | 7701 | Slowest revert 3.1 s, last lease expiry 118.6 s, 2,063 confirmed writes. 126,891 of 127,031 reports exported; the rest were sent just before a SIGKILL of their agent | 0 |
| `random-faults.yaml`, 14,000 robots, 25 faults | 7702 | Good release not rolled back; 181.4 million reports at 419,598/s; freshness p99 8.3 s | 0 |
| `robot-restarts.yaml`, 5,000 robots | 7703 | 0.6 s from the saved rollback to the last reachable robot's revert; 5.0 million reports | 0 |
| `maintenance.yaml`, 5,000 robots | 7704 | Good release not rolled back; 5.4 million reports | 0 |
| `sim seeds` | 770001 to 770300 | 5,934 faults, 10,007 decisions | 0 |

## Third check

A third model that had written none of the code checked `69d87e8`, after the standby connection, the ingest redesign and the
stronger promises on reports and reverts. The recorder could not fail on those promises, so it gained these checks. One build
with all four mutations was reported for each of them (seed 9004).

| Promise | Check | Mutation |
|---|---|---|
| A confirmed report is kept | It is in the export, even if its agent was killed | `saved` is sent before the fsync |
| The others are a gap | The gap total covers the lost reports, and equals the missing sequence numbers | The agent ignores `gap` |
| A report over 10 s old is flagged | All nodes are down for 13 s while the agents keep running | A limit of 180 s |
| `--wait` returns after the last revert | One robot delays its revert by 12 s, once without having announced the candidate | No switch is ever pending |

### Late reports without a flag

Ages are relative, and each sender adds only its own queueing time. Time in a socket buffer is not counted. So a SIGSTOP of
three nodes for 16 s, with six robots, broke P3's flag. No report was lost or counted twice.

| Commit | Gateways | Unflagged reports over 10 s old |
|---|---|---|
| `69d87e8` | Paused too | 1,576 |
| `96bc975`: a session that was silent for 3 s discards its frames | Paused too | 236 |
| `92f8855`: a standby's activation is also refused after a pause | Paused too | 0 in three runs |
| `96bc975` | One, on a fourth node that keeps running | 259 |
| `c4fec90`: an ingest node closes the connections that predate its pause | The same | 0 |

The first fix missed robots that failed over to a standby on another paused gateway. A delay in the network has the same effect in principle, and was not tested.
`run.py` now includes the pause of all nodes, but not the last two rows.

### Runs

They shared a machine with a load average of up to 157.

| Run | Commit | Seed | Result | Violations |
|---|---|---|---|---|
| `run.py`, old checks | `69d87e8` | 9001 | 101,809 of 102,089 reports exported | 0 |
| `run.py`, without the pause | `69d87e8` | 9002, 9003 | 301,942 confirmed reports; 578 lost, 578 in gaps | 0 |
| `run.py` | `96bc975` | 9008 | Missing late flags | **816** |
| `run.py` | `92f8855` | 9006, 9010 | 235,890 confirmed reports; 415 lost, 415 in gaps; slowest undelayed revert 1.5 s; last lease expiry 118.7 s | 0 |
| `random-faults.yaml`, 3,000 robots, 30 faults | `69d87e8` | 9012 | Not rolled back; 13.0 million reports | 0 |
| The same, 45 faults | `96bc975` | 9013 | Not rolled back; 20.4 million reports | 0 |
| `quorum-loss.yaml`, 3,000 robots | `69d87e8`, `96bc975` | 9011, 9014 | Last revert after 118.2 s and 118.9 s | 0 |
| `sim seeds` | `69d87e8` | 900000 to 902249 | 42,554 faults | 0 |
| | `96bc975` | 903000 to 903499 | 9,483 faults | 0 |
| | `92f8855` | 903500 to 903749 | 5,063 faults | 0 |

Neither the scenarios nor the seeds found the missing flags. A run of seed 9012 with all 100 faults was too slow, and was
stopped unchecked after 26.

Seeds 9002 and 9003 first reported 78 and 121 violations, from two errors in the recorder. It expected no missing sequence
numbers, but a gap takes some. And a draft expected flags from the instant of a majority loss, but for 0.75 s reports still
reached the surviving leader's log in time. Flags are now required from 10 s after the loss; before this round it was 60 s.

`48f6366` changed `BadPeerIT` to follow each mutated frame with empty ones. Its seed, trial count and assertion are the same.
As before, a heartbeat counts as an acknowledgement, so the test shows that the session survives, not that the frame is stored.

## Fourth check

A fourth model that had written none of the code read the changes from `ab73369` to `8d09492`, except the gate's calibration.
The recorder gained three checks. One build with all three mutations was reported for each of them, in a shortened run.

| Promise | Check | Mutation |
|---|---|---|
| The totals, which gateways now compute, match the reports | Reports carry all five counts, which are compared with the export and the totals | A gateway sends the takeover sum as the stuck sum |
| A damaged known-good file is replaced | It is intact after an agent's restart, and whenever a permit arrives | Verification is never due |
| Followers, which now copy segments, store the same reports | The export is the same while each node is down | A follower's arrival times differ by 1 ms |

Each run used `8d09492`, on six shared and saturated cores.

| Run | Seed | Result | Violations |
|---|---|---|---|
| `run.py` | 12001 | 188,724 confirmed reports; 276 lost, 276 in gaps; 3,252 confirmed writes; slowest undelayed revert 0.7 s; last lease expiry 118.7 s | 0 |
| `random-faults.yaml`, 3,000 robots, 30 faults | 12002 | Not rolled back; 18.2 million reports; freshness p99 14.8 s, with a generator lag of up to 8.3 s | 0 |
| `sim seeds` | 1200000 to 1200299 | 5,864 faults, 9,523 decisions | 0 |

A first run of seed 12001 ended unchecked, because a paused server's process had disappeared. The shell that had started the
run exited at that time, so the probable cause is the SIGHUP to an orphaned process group. It did not recur under `setsid`.

| Suspicion | Result |
|---|---|
| A replica no longer decodes a block that continues a robot's last range | Confirmed. A block with a wrong `report_count`, which `ab73369` refused, is stored, and reading it fails. The gateway refuses such a block, so this needs a bug in the gateway |
| Class levels are frozen in stage 3, so the end of a rise in one task looks like harm in the others | Not reproduced: no rollback in 28 trials, with rises of 1.5 or 2 times for 30 minutes or 2 h, and up to 1 h of stage 3. Hidden harm was not tested |

| Changed test | Verdict at `8d09492` |
|---|---|
| `SitePoolTest`: both bounds from 1.4 to 1.3 | Weaker than needed. The values went from 1.415 to 1.393, and from 1.680 to 1.682 |
| `GatePlannerTest`: the one-task rollout checks stage 3 instead of stage 2 | The bounds are the same, but stage 2 lost its assertion. Its standard deviation fell from 0.040 to 0.026 |
| `EventMonitorTest`, `FalseRollbackEstimatorTest` | As strict: exact values that follow from the 54 s rest and the new budget |
| `ReportApplierTest.refusesInvalidBlockAndStoresTheOthers` | The same cases and assertions, but its block is a robot's first, which replicas still decode |
| Good-model scenarios without `stage_timeout` or `last_stage` | Stricter on false rollbacks, because trials run longer. Counts of held trials are not comparable with earlier ones |

## Wider coverage

The scripts covered only operators' rollbacks of one model at a time, during kills and pauses. No real process had seen the gate
decide, a second fallback, a damaged disk, a split or a restore while a recorder watched. `gate.py`, `fallbacks.py`, `storage.py`
and `recovery.py` add those. With a reading of the code, they gave these results.

| Found by | Fault | Change |
|---|---|---|
| `gate.py`, on overloaded cores | An agent that read its socket about 1 s late took an old `safe_point` for a missed grant and withdrew a permit that was in use. The robot switched back and forth and reported a self-revert, and the gate rolled back five or more of nine cohorts of a good model | An expired permit stays until the next grant replaces it |
| `run.py` and `storage.py` | `cluster status` had no warning while a restarted controller was loading its log. Stopping the next node then stopped the group | The status warns |
| Reading, then a unit test | The second of two unsaved rollbacks missed robots that had entered its model as a stored fallback | Directives name each fallback's rollout |
| Reading, then real processes | After a rebuild or a forced recovery of a partition, `--wait` took an offline robot on the promoted model for one that had never connected | It awaits such robots |
| Reading | The history checker looked for a revocation only in the newest directive, although gateways send each once. It also let an expired grant of a promotion end the lease | Both rules are stricter |

The first plan for the lagging agent was to delay the next grant until the control process had confirmed the withdrawal. That would
remove the false self-revert, but with a constant lag every attempt would still be withdrawn. The first test of it passed without the fix:
grants took no time, so the control process never saw the gap between two permits.

`gate.py` first required the gate to promote the good model within 600 s. It did not, with 18 robots and five takeovers per robot-hour.
No promise bounds that time, so the script promotes by override and checks only that nothing was rolled back.

## Fifth check

A fifth model that had written none of the code compared the manual with the tests, and followed the backup runbook as a new user. The
recorders gained rebuilds, lost promotions and writes with revoked tokens. The last of these checks was not mutated.

| Found by | Fault | Change |
|---|---|---|
| Reading | A restore deleted each cohort's history, so rollbacks did nothing or stopped robots | [The history stays](restores.md#the-history-between-a-restore-and-the-baseline) |
| Reading | A restore made a revoked signing key valid again | Gateways return that revocation too |
| Reading | Twelve mutations of revert-order rules were missing, although the models had most of them | They were added, with four tests |
| Seed 88300098 | A stalled gateway link delivered an ended boot's frames a minute late. The robot showed `duplicate_id`, and `--wait` blocked for 300 s | The overlap of a boot that resumes counts from then |

The tests of the first release's faults use later interfaces, so they do not compile on `1197fe1`. Five cases of `FallbacksTest` were
replayed on its state machine, and each gave the wrong result there. No fault test was weakened from `55baaac1` to `0e93e1fd`.

In the runbook trial, a drill left the live audit log and history unchanged. A rebuild under the same names at other addresses, the
baseline, two rollbacks and a new admin token then worked as written.

These runs each had a virtual machine with 3 to 8 cores. They used `52ac4b31`, which lacks only the last fix above, unless stated.

| Run | Seed | Result | Violations |
|---|---|---|---|
| `run.py` | 88201 | 176,031 confirmed reports; last lease expiry 118.6 s | 0 |
| `reverts.py` | 88201 | 173,876 confirmed reports | 0 |
| `gate.py` | 88201 | Last revert 6.6 to 21.4 s after the onset; 447,853 confirmed reports | 0 |
| `fallbacks.py`, `storage.py`, `recovery.py` | 88201 | 74,987, 102,299 and 73,909 confirmed reports | 0 |
| `upgrade.py` | | 80,510 confirmed reports | 0 |
| `deposed-leader.yaml`, 7,000 robots | 88203 | 2,870 robots got a deposed leader's grant | 0 |
| `report-storm-failover.yaml`, 7,000 robots | 88203 | 6.4 s from the onset to the last revert; 4.6 million reports | 0 |
| `replay-flood.yaml`, 7,000 robots | 88203 | Not rolled back; 32.4 million late reports | 0 |
| `random-faults.yaml`, 3,000 robots | 88202 | 100 faults; not rolled back; 45.2 million reports; freshness p99 2.0 s | 0 |
| `OperatorHistoryTest` | 2000000 to 2099999 | 100,000 histories of 200 operations | 0 |
| `sim seeds` | 88300000 to 88300499 | 11,325 faults | **1 without progress** |
| `sim seeds`, at `0e93e1fd` | 88400000 to 88400999 | 23,877 faults | 0 |

Earlier runs that ended unchecked:

| Run | Cause | Repetition with the same seed |
|---|---|---|
| `reverts.py 88101`, `storage.py 88102` | Both timed out in `cluster start` in the same minutes, while they shared three cores with builds | No violation |
| `reverts.py 88201` | The machine's ephemeral ports overlapped the recorder's, and a restarted node could not bind | The row above, with `KORU_PORT_RANGE` |
| `recovery.py 88103` | The new rounds followed the check of the reports, which stops the control processes | None; seed 88201 ran the corrected script |
| `gate.py 88103`, `fallbacks.py 88104` | Stopped to free the cores | None |

## Sixth check

A sixth model that had written none of the code read the changes from `a0b73d0c` to `27f0f460`, except the gate's dense tests, its probes and
the webhook links. It then wrote the two changes below, which another model reviewed.

| Subject | Result |
|---|---|
| A restore undoes a move, the operator repeats it, and rolls back before the next baseline | **The robot ran no model instead of its fallback**, because `5971bd0d` had removed the fallback's cohort. Since `b4031fb0` the slot keeps the cohort's key (`RestoreTest`) |
| A robot returns a cohort rollback whose id another cohort has taken | Reproduced before the baseline: that cohort's robot left its promoted model, and had not returned after 120 s. After the baseline it kept the model. Not fixed; [backup.md](../docs/backup.md#sites-cohorts-and-metrics-that-the-backup-lacks) now states it |
| The warm-up of a rollback | It applies commands to an immutable state and discards the order, so it sends and saves nothing |
| Critical events, the standby delay, formats of `1197fe1` | The reading found no fault |
| `c700ee12`: the virtual operator repeats an advance | It hides no fault. In `RestoreTest`, the gate saved a swap and its draw, so revision 2 was rightly refused at revision 4. Whole-cluster seeds already repeated the promotion after any API error. But the repetition accepted any error and any decision; since `f67a2185` it needs a conflict and a saved swap |
| Other changed tests | None is weaker. `replaysASeedExactly` only moved |

Up to seven recorders shared eight cores, with a load average of up to 350. The servers and agents at `b4031fb0` used only the client compiler.

| Run | Commit | Seed | Result | Violations |
|---|---|---|---|---|
| `run.py` | `27f0f460` | 96101 | 372,402 confirmed reports; 271 lost, 271 in gaps; last lease expiry 118.3 s | 0 |
| `recovery.py` | `27f0f460` | 96103 | 248,444 confirmed reports | 0 |
| `gate.py` | `27f0f460` | 96105 | Last revert 4.2 to 12.1 s after the onset; 701,242 confirmed reports | 0 |
| `fallbacks.py` | `27f0f460` | 96106 | 245,757 confirmed reports | 0 |
| `storage.py` | `b4031fb0` | 96104 | 188,852 confirmed reports; 25 lost, 50 in gaps. A gap whose confirmation is lost is declared again | 0 |
| `upgrade.py` | `b4031fb0` | | 138,405 confirmed reports | 0 |
| `sim seeds` | `b4031fb0` | 96200000 to 96200049 | 1,022 faults | 0 |

That was too much for those cores, and these runs ended unchecked:

| Run | Cause |
|---|---|
| `reverts.py 96102` at `27f0f460` | `cluster start` timed out in round 7 of 16, at the highest load. The restarted node needed over 2 minutes to listen, and no node logged an error |
| The same at `b4031fb0` | Stopped in round 16, to free the machine |
| 500 seeds from 96200000, and 50 from 96200050 | Stopped to leave the cores to the recorders. Neither had printed a failure |

Both were then repeated with the same seeds and code, on 16 cores. `reverts.py` had 110,086 confirmed reports and no violation.
All 500 seeds passed, with 11,457 faults.

## Seventh check

A seventh model that had written none of the code read the changes from `de4b0f6f` to `bda9d951`.

| Subject | Result |
|---|---|
| A boot delivers only its restart signal, and two more boots follow | **Its spooled critical event was stored but never counted**, because the archive dropped the range that marks such a boot. The checker wrote the fix, `47476566` (`BacklogScorerTest`) |
| Stable ids, the new certificate verifier, the warm-up of signatures, order receipts, formats of `1197fe1` | The reading found no fault |
| The parallel history checker | No rule changed, and no invariant keeps state between robots |
| `benchmarks/live-table` | Weaker: node faults last 4 s instead of 6 s, so a slower failover would read as about 4 s. Each run also overlaps the drain of the previous one |
| `partition-split.yaml` | The kill now follows the second commit, so its figures are not comparable with earlier ones |
| Changed tests and mutations | None is weaker |

All runs used `bda9d951` and shared 16 cores, with a load average of up to 270. To lower it, the servers stopped using the optimizing compiler after
three minutes, and processes that started after the second minute used only the client compiler. `critical_events.py` and `lost_cohorts.py` are new, and were not run against a faulty build.
Their first runs were stopped during the setup, to free the cores, and repeated with the same seeds.

| Run | Seed | Result | Violations |
|---|---|---|---|
| `run.py` | 127101 | 197,351 confirmed reports; last lease expiry 118.6 s | 0 |
| `reverts.py` | 127102 | 205,292 confirmed reports | 0 |
| `gate.py` | 127103 | Last revert 6.4 to 13.0 s after the onset; 480,425 confirmed reports | 0 |
| `fallbacks.py` | 127104 | 137,066 confirmed reports | 0 |
| `storage.py` | 127105 | 136,036 confirmed reports | 0 |
| `recovery.py` | 127106 | 106,627 confirmed reports | 0 |
| `critical_events.py` | 127107 | 38,264 confirmed reports | 0 |
| `lost_cohorts.py` | 127108 | Only the listed cohort reverted | 0 |
| `upgrade.py` | | 89,559 confirmed reports | 0 |
| `regressions.py` | | 37 tests | 0 |
| `sim seeds` | 127200000 to 127200499 | 11,469 faults, 22,052 decisions | 0 |

## Eighth check

Each run used `4461fb1e` unless stated, and ran once. They shared 32 cores, at a load average of up to 250.

| Run | Seed | Result |
|---|---|---|
| `reverts.py`, `run.py`, `gate.py`, `storage.py`, `recovery.py`, `promotion.py`, `fallbacks.py`, `critical_events.py`, `lost_cohorts.py` | 9701 to 9709 | No violation |
| `sim seeds` | 700000 to 700499 | 12,427 faults, 21,371 decisions, no violation |
| `random-faults.yaml`, 42,000 robots on 19 cores | 9601 | 100 faults, 612,784,564 reports, no rollback and no violation |
| The same with 3,000 robots for 13 minutes, on three shared cores (`8cbf5586`) | 8108 | 42 faults, no violation |
| The 168 reproducers of the first testers, with their triggers | | 166 passed. Two cannot reach their set-up since the fixes, and their replacements passed |
| A model tester's recorder and checker, 260 s of faults | 9404 | **23 flagged reads and switches**, all after the gate had started a probe, which that checker does not model |
| The same (`8cbf5586`) | 9401 to 9403 | 10,558 calls, 69 faults, no probe and no violation. The checker detected 20 of 20 corruptions of the last two records |

## Checks that can fail

`test_record_checks.py` corrupts a correct record once for each check of `checks.py`, `exports.py` and `writes.py`, including that of revoked tokens.
The scripts also ran once each against a faulty build of `2e95c15d`, with seed 9501, on overloaded cores.

| Script | Fault in the build | Result |
|---|---|---|
| `lost_cohorts.py` | Seven patches of `tools/mutations` together, among them `stable-cohort-id` | One violation of P4 |
| `reverts.py` | The same, with `order-gateway-storage` | Violations of P1, P2 and P4 in the rounds that restart the node after the order |
| `recovery.py` | The same, with both resubmission patches | A robot kept the model of a lost rollback |
| `storage.py` | The same, with `restart-rule` | A node exited, because it was told to truncate committed entries |
| `run.py` | The same, with `agent-lease` | The last lease ended after 122.4 s. A later export failed, and the script printed no violation; it now prints them in any case |
| `critical_events.py` | The same, with `critical-event-raw-report` | **Not detected.** That rule needs a gateway to crash between a timely report and its summary |
| `critical_events.py` | Late reports are never scored | The last critical event rolled nothing back |
| `fallbacks.py` | A history of two models, and revocations of tokens without effect | A timeout for the second fallback |

`promotion.py` requires a promotion by the gate again, of a model without takeovers. With five per robot-hour, 18 robots cannot certify a stage in 600 s.
Its first form failed on a correct build, because the robots had reported takeovers before the script began.

Two further faulty builds, of `8cbf5586`, ran with the same seed:

| Script | Fault in the build | Result |
|---|---|---|
| `gate.py` | The gate acts on no alarm | Violations: robots ran the bad models 30 s after the onset |
| `promotion.py` | The gate never advances a stage | One violation: the good model was not promoted |
| `promotion.py` | The gate acts on no alarm | **Not detected.** The promoted model was still rolled back, after 1.4 s; the path was not traced |
