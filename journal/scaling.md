# Growing to 1,000,000 robots

The targets at 1,000,000 robots were an `evidence_to_revert` of 2 s, 5 s with a node killed, and at most 1.3 times the
CPU per report of 42,000 robots. The one run that the budget allowed gave 3.2 s, 9.6 s with two nodes killed, and 0.9
times. [first-release-scaling.md](first-release-scaling.md) has the figures and the machines. No comparison here was repeated or
alternated, so small differences mean nothing.

## 250,000 robots: from 9 s to 1.3 s

| Step | `evidence_to_revert`, ms |
|---|---|
| 20 gateways and 30 workers. Half of the fleet was still downloading at the onset | 8,996 |
| The same machines, with commit `905a451` and two threads per worker instead of three | 2,449; 2,017 |
| 35 gateways and 53 workers with ZGC, separate controllers, 4 partitions instead of 6 | 1,344; 1,574 |

Activation first ran at a constant 2,000 robots/s. The guess was the simulator's download pacer. The cause was that every
simulated robot downloaded from the first gateway of the list, whereas the daemon shuffles it. With the shuffle, the rate
was 4,000 to 9,000 robots/s. The same commit has four more changes:

- `onset_after_activation` starts the harm only once the stage is active.
- History is generated in parallel by site group instead of by day. The set-up before the import fell from 44 s to 23 s.
- Gateways no longer get gate plans, which they never read.
- All gateways together start at most 1,000 early confirmation rounds a second. 141 gateways could have started 14,100.

The last two came from reading the code for costs that grow with the gateway count. Their own gains were not measured.

With the parallel collector, the workers' longest pauses in a storm were 113 to 801 ms. Among 211 workers one would nearly
always be pausing, and so set the last robot's time. Hence ZGC.

## What sets the last robot's time

At 1,000,000 robots the rollback was appended 248 ms after the evidence, and the median robot began its revert 302 ms
later. The other 2.6 s were the tail, 1.2 s of it for the last 0.1%. The generator lagged by 1.8 s at that moment, and
gateways went from about 4 TCP retransmissions a second to hundreds.

One run separates the simulator from the cluster. The same six gateways reverted 42,000 robots in 752 ms when those ran on
234 machines (generator lag 86 ms), and in 1,339 ms on nine (779 ms). A gateway spends about 64 µs per frame and
acknowledgement, so 7,000 directives should cost under 0.5 CPU-seconds, or 150 ms on three cores.

With `d489187` (no extra frames for a revert) and `712e173`, nine workers gave 688 ms. Those commits were not run at
1,000,000 robots.

## A leader failure made the fleet probe

After the leader was killed, the election took 0.63 s at 250,000 robots and 0.66 s at 1,000,000. A closed connection
should start one within 100 ms; perhaps a process with a large heap closes its sockets late. The new leader then held the
rollback, and with it all confirmations, for the 1.1 s takeover wait. The sum exceeds the 1.5 s after which a gateway
tells its robots that it is degraded, and each of them then opens a second TLS connection. Handshakes were not counted,
but the CPU fits:

| 250,000 robots | Mean cores per gateway, in consecutive seconds from the evidence |
|---|---|
| No fault | 0.53, 0.75, 0.49, 0.42, 0.41, 0.41, 0.42 |
| Leader killed | 0.44, 0.67, 1.12, 1.24, 1.21, 0.98, 0.85 |

At 1,000,000 robots, those of the killed gateway had to reconnect at the same time, which is the likely cause of the 9.6 s.

| Option | Verdict |
|---|---|
| A timeout of 2.5 s always | Robots would leave a gateway that is cut off 1 s later |
| Count every heartbeat of a leader as health | A leader that confirms nothing would keep its gateways healthy |
| Allow 2.5 s once, from a replica's first heartbeat as leader | Chosen, in `fdf8389`. Grants and leases still need a confirmation |

Only a unit test covers the change. The run that should have measured it killed a follower, because leadership had moved
at the start of the rollout.

## A second attempt at 1,000,000 robots, on too few cores

The remaining machine time allowed about nine minutes of 688 cores, where the first run had about 1,200. A rehearsal with 42,000
robots had used 2.5 cores of a gateway machine for 18,700 robots, so 4 cores for 15,500 seemed enough. That was wrong. In the storm the
median machine had 1.4 idle cores, but during downloads it had 0.1, with 0.7 stolen by the host and up to 27% of TCP
segments retransmitted. Connecting took 68 s and activation 114 s, which left no time for the rollout with killed nodes.
The history check was still running when the time ended, and the simulator then printed the revert times only after it.
A run at 500,000 robots would have given a complete result.

## The causes, on one machine

**Downloads and summaries.** Two gateway-only nodes held 7,750 robots each, as in the growth layout, and were pinned with `taskset`.
The cells are the freshness p99 of the worst 5 s between the start of a rollout and its storm, in seconds, from one run each.

| Cores per gateway | Version | First rollout | Second rollout |
|---|---|---|---|
| 1 | Unchanged | 1.5; 2.7 | 0.56 |
| 1 | 16 download handshakes a second while a connection thread lags by 100 ms | 1.9 | 0.48 |
| 0.5 | Unchanged | 7.0; 4.4 | 1.1 |
| 0.5 | The same throttle | 3.0 | 1.3 |
| 0.5 | Download threads at nice 19 | 2.4 | Not run |

The symptom reproduces, but the guess that downloads starve the connection threads was mostly wrong. Freshness returned to about
200 ms while downloads still ran, and a second rollout with the same downloads was four times better. That points to
JIT compilation after a process's first downloads and grants, which competes with the code that waits for it; no profile confirms it.
The throttle's gain is within the spread of the unchanged runs, and at half a core it lengthened the activation from 84 to 104 s. We
discarded it. A thread at nice 19 can hold up a safepoint of the whole process, so we did not keep that either. What helps is spare cores.

**The controller at 60,000 cohorts.** A harness rolled back 58,000 cohorts four times. CPU time in milliseconds:

| Step | First | Later |
|---|---|---|
| Apply the command | 34 | 10 to 17 |
| Build the assignments | 7 | 2 |
| Serialize the 60 KB update for 157 nodes | 53 | 14 to 21 |
| Parse it on one gateway | 6 | 2 |

That is at most 0.1 s of the 3.2 s, and fits the median's growth from about 220 ms to 300 ms. We changed nothing.

## Open

- In 1 of 17 rollouts, the second at 1,000,000 robots, the reference gate raised an alarm 1.5 s into stage 2, before any
  harm. The cluster did not. The evidence was not printed then, and now is. It may be an artifact of the reference, which
  keeps the previous rollout configured until the next starts and never masks silence. It may also be a real false alarm
  that the cluster narrowly missed. These runs do not establish the false rollback rate at 60,000 cohorts.
- A run's first rollout often causes elections as it starts. Every partition exports its history and parses the whole
  fleet's gate plan at that moment. A plan per partition would bound the second cost.
- A run on 1,000 machines did not fit the budget. 1,000 worker processes on 234 machines took its place, with a clock
  error of 8 ms.

## Elections without a fault

At 250,000 robots the controllers had four elections and a partition two, and an import of 1,000,000 robots changed the
leader. Earlier work had shortened the long tasks one by one, and each time another appeared: a snapshot capture takes 30 to
160 ms, the first count of robot states 250 ms, and the first configuration of 62,500 robots 360 ms, mostly in cold code.

| Option | Verdict |
|---|---|
| A longer election timeout | Delays every failover from a frozen or cut-off leader |
| Apply entries on another thread than Raft's | Every query and proposal would cross threads. Not built |
| **The thread that reads Raft connections sends a busy notice, for up to 1.5 s** | Chosen. A frozen process sends none, so its failover is unchanged |

The notice restarts the followers' election timeouts and nothing else, so a follower still acts on its own alarm after
150 ms of silence. The first version armed it at each tick, and missed a leader that stalled before its first tick.

In the next run the controllers had no election, and two imports of 1,000,000 robots had none. The partitions still had
three. All came in a wave of connections or reverts, which replaces every robot's status at 5.5 µs each, and two coincide
with a young collection of over 0.25 s on the leader. A notice cannot cover a pause of the whole process. The next thing to
try is a timeout that grows by the longest pause that a follower has had itself. One partition with 1,000,000 robots needs
about 3 s for its first configuration, and also has elections.

## The whole inventory on ingest nodes

Left as it is. A controller serializes each view once for all subscribers, and gateways need every robot. A view per
partition would add work on the controllers, and a partition needs the names of robots that left it before their first report.
With 1,000,000 robots, the thread that receives the view had 31 to 40 profile samples on each node, against 271 to 310 of the partition's.

## The start of a stage at 60,000 cohorts

[The followers now cover it](gate-driver.md#the-start-of-a-large-stage). The profile is flat: of 222 samples on the leader's gate thread, restoring the saved state has 43, the draws 33,
building the gate 29 and the origin counts 18. No single change would give more than a fifth.

## Earlier runs of the current gate

These predate the busy notice and the faster first rollback. The run with 1,000,000 robots had
3 controllers of 8 cores, 16 ingest machines of 5 with 16 partitions, 66 gateway machines of 7 and 106 worker machines of 6.

### 250,000 robots

`growth-250k.yaml` (`dd020973`, seed 2601) has 60,000 cohorts and a storm of 2.5 million reports/s. About 135,000 robots
revert. This run was stopped during its history check.

| | First rollout | Second rollout |
|---|---|---|
| `onset_to_revert_ms` | 4,941 | 4,669 |
| `evidence_to_revert_ms` | 3,195 | 3,028 |
| `saved_to_revert_ms` | 2,946 | 2,886 |
| Generator lag during the rollback, s | 1.9 | 1.5 |

The times include the limits of the test machines: during the rollback the workers were 98% busy, and the gateways'
machines dropped about 100,000 packets/s. Freshness p99 was about 190 ms in the storm, and up to 4.5 s while a stage
activated. The controllers held four elections and one partition held two, without any fault.

`stage-start.yaml --set fleet.robots=250000 --set live.repeat=10 --set history.duration=2d` (`1af37c90`, seed 2603) starts
ten harmless rollouts on 14,881 cohorts without a storm, and an operator rolls each back.

| | |
|---|---|
| Rollbacks by the gate | 0 of 10 |
| Violations; lost reports; reports counted twice | 0; 0; 0, with 122,877,922 stored |
| `saved_to_revert_ms` for about 136,000 robots | 2,655 in the first rollout, then 870 to 1,565 |
| Freshness: p99; maximum | 371 ms; 8.1 s |
| Controller epoch, without any fault | Rose from 3 to 7 |

Both runs predate the gate's own event loop.

### 1,000,000 robots

`growth-1m.yaml` (`08f9c204`, seed 2604) has 60,000 cohorts. **The run has no verdict on the promises, no revert times and
no CPU figures.** The values below come from its progress log, which samples the fleet every 5 s.

| | First rollout | Second | Third |
|---|---|---|---|
| Reports/s in the 15 s before the onset, millions | 9.9 | 9.9 | 10.0 |
| Worst freshness p99 in those 15 s, ms | 503 | 907 | 397 |
| Worst freshness p99 after the rollback, ms | 4,063 | 2,975 | 3,183 |
| Evidence until the simulator logged the rollback, s | 0.58 | 0.54 | 0.57 |
| Robots on the candidate before the rollback | 547,820 | 550,471 | 546,079 |
| The same in the first sample after the evidence | 10,237 at 3.4 s | 2,650 at 2.3 s | 1,036 at 3.0 s |
| The same 5 s later | 1,310 | 1,018 | 922 |
| Robots of the whole fleet offline in that sample | 2,717 | 3,210 | 5,151 |
| Largest generator lag during the rollback, ms | 2,974 | 1,443 | 840 |

The import took 15 s with the gateways running, and the robots connected in 30 s. The controller epoch did not change.
In the first rollout the gate started a probe on 613 robots before the onset.

## 250,000 robots with a summary period of 1 s

This is `growth-250k.yaml` with seed 4301 and 54 workers. The workers also had the compiler options of `LocalWorkers`. The fleet has 14,881 cohorts. Once the 135,000 canaries of
stage 3 run the candidate, every robot sends 10 reports/s for 30 s. Takeovers rise tenfold 20 s into that storm. This is
one run of `9454f50`, without faults. It had no violation, and each of its 274,883,095 reports counted once.

| | First rollout | Second | Third | Target at 1,000,000 |
|---|---|---|---|---|
| `evidence_to_revert`, ms | 1,398 | **1,538** | **1,757** | 1,500 |
| `saved_to_revert`, ms | 1,201 | 1,469 | 1,716 | |
| Its median; its p99 over the robots, ms | 57; 577 | 40; 528 | 46; 452 | |
| `onset_to_revert`, ms | 3,524 | 3,618 | 3,268 | |
| Lag of the simulated robots in the rollback, ms | 854 | 1,145 | 1,186 | |
| Freshness p99 of the worst 5 s, ms: activation; storm; rollback | 451; 229; 1,287 | 567; 289; 871 | 515; 275; 595 | |
| Server CPU per report in the storm, µs | **6.5** | **6.7** | **6.2** | 4.5 |

The workers' machines were up to 99% busy in a rollback, and their lag counts against the revert times. Server CPU is the
processes' time, without the tunnel. The gateways use about three quarters of it.

The controllers had no election. **The four partitions had three**, while robots connected or reverted. Two of them
coincide with a garbage collection pause of over 0.25 s on the leader.

| Role | Machines × cores | Heap | Cores used in the storm | Largest RSS, GB |
|---|---|---|---|---|
| Controller | 3 × 4 | `-Xms6g -Xmx12g` | 0.7 to 0.9 | 4.9 |
| Ingest, with 4 partitions | 4 × 5 | `-Xms6g -Xmx12g` | 3.2 to 3.9 | 6.7 |
| Gateway, two per machine | 15 × 7 | `-Xms2g -Xmx3g` | 11.7 to 11.9 | 2.0 |
| Simulator worker, two per machine | 27 × 5 | | | |

## Pauses, and elections without a fault

In a split of 42,000 robots, one of four ingest nodes ran without `-XX:+AlwaysPreTouch`. Its longest young collections spent 0.12 to
0.18 s in the kernel and 0.07 to 0.12 s in user mode. The others spent at most 0.02 s in the kernel. So the first use of a page costs a virtual
machine more than copying does. With pre-touched heaps, 100,000 robots had pauses of at most 83 ms on ingest nodes, and no election without a
fault. That run was also smaller and had half the frames, so it does not show that the elections at 250,000 robots are gone. The option is not the default,
because it would give every small node the RSS of its whole initial heap.

## The default heap at 1,000,000 robots

A node with all roles had 800 MB of live data without a rollout, and held each robot's name four times.

| Change | Live data saved, from class histograms | Kept |
|---|---|---|
| `-XX:+UseStringDeduplication` | About 110 MB | Yes |
| An open-addressing index of names on the gateway | About 50 MB | Yes |
| One inventory instance for all roles of a node | Up to 130 MB, estimated | Not built. Replacing an instance makes a gateway compare 1,000,000 names, perhaps in a rollback |

A gate for 60,000 cohorts and 8 metrics adds about 195 MB, for 824 MB in all. `RolloutHeapLimit` has those figures, and refuses a rollout beyond two
thirds of the heap. Neither of two such rollouts had a full collection afterwards.

Imports still have them when the concurrent collector is short of cores. Each role parsed the same update from three controllers, and now
parses it once. In three alternating runs on three overloaded cores, the old version had full collections in one and the new version in
two, so that change has no measured gain. Those came in the preview, for which the leader holds 1,000,000 parsed rows.

## The start of a stage, again

A harness with 60,000 cohorts and no history took 935 and 987 ms of CPU time for an operator's advance. A third of that undoes the step and redoes
it after the commit, which the gate's own advance does not do. The rest is the draw (17%), the stage's origin and period (16%), refitting baselines
(12%), the evidence for the log (12%) and the detectors (6%). Each is a pass over all cohorts that waits for memory.

| Option | Verdict |
|---|---|
| Keep an operator's step pending instead of undoing it | A freeze window can still refuse it, and the gate would meanwhile test canaries that do not exist. Not built |
| Let followers act on alarms while the leader's gate is busy | Needs a new signal between replicas, and adds their false alarms. Not built |
| Draw on another thread | Needs a copy of the counts, which is itself such a pass. Not built |

The profile did show a bug: the 1 s for which the gate yields to an operator's step began before the draw, and so could end before the step was proposed.

## Rehearsals for a verified run of 1,000,000 robots

One run of 100,000 robots and two of 250,000 in 60,000 cohorts had the final run's script and its robots per core. None had a violation.

**The simulator.** The check searched each decision's list of 30,000 cohorts for every cohort and stamp, on one thread. With bitmaps
and all cores it takes 9 s for 250,000 robots and six rollouts on 8 cores. Each rollback's times are now printed when its rollout ends.
The reference gate lagged by 7 to 11 s after a stage start, so three of six rollouts had ended without its alarm. The run now waits for it.
ZGC on the coordinator was a mistake: generating two days of history took 56 s, where one day took 9 s with G1 and a pre-touched heap,
and the first transfer of histories stalled the workers' statuses for 8 s.

**The gate's thread** was busy for most of an activation at 60,000 cohorts, and one rollback came 2.7 s after the reference's alarm.

| Cost | Share of the leader's gate thread, before; after | Change |
|---|---|---|
| Planning the looks made three passes over all cohorts for each scope and metric | 27%; under 1% | One pass over the scope's members |
| Each activation summed its site's cohorts again for each scope and metric | 14%; under 1% | Running sums |
| Each review scanned all cohorts to see whether the robots had switched | 16%; 24% with one scan per 50 ms | One per 100 ms, and per 500 ms for sums. Not profiled again |

A scan takes about 12 ms, where the guess was 2, so the first limit changed nothing.

**The interface's transmit queue.** A gateway machine writes about 8,000 directives in 0.1 s, and its queue held 2,000 packets.
One cluster of 250,000 robots had three rollbacks with that length and then three with 30,000. They were not alternated.

| Length | Packets dropped | Retransmitted | `saved_to_revert`, ms | Its p99, ms |
|---|---|---|---|---|
| 2,000 | 30,214; 47,440; 42,972 | 33,374; 49,066; 46,012 | 904; 820; 383 | 609; 420; 268 |
| 30,000 | 0; 1,658; 0 | 7,074; 3,980; 7,998 | 596; 580; 668 | 274; 275; 493 |

The third rollback of the first row began as an order before it was saved, because the leader had been killed. The median was 120 to 140 ms
in all others. The next cluster had the long queue and still took 0.6 to 1.6 s: its hosts stole up to 60% of a worker machine's time.
The final run therefore had spare workers, and left out those with the most stolen time.

**Batches.** A gateway sent every partition summaries and raw reports about 12 times a second, so its batches grew with the partition count.
It now sends raw reports at most every 30 ms per further partition. With 16 partitions, 17 old and 17 new gateways ran side by side, one of each per machine.
In four storms the old ones used 4.51, 4.38, 4.20 and 4.24 cores, and the new ones 3.96, 3.86, 3.84 and 3.76. That is 11% less, but identical
gateways in those two positions later differed by 5 and 9%, so the gain is between 2 and 11%. The gain on the ingest nodes was not measured.

**The drain delay of a split** had to cover a flush interval. Gateways now flush when the routing changes, and the delay fell from 250 to 140 ms.

**Frames bunch.** After a storm that ends on all robots at once, the two seconds of a summary period had 190,000 and 820,000 TCP segments on the
gateways. It was left as it is.

## 100,000 robots, before those changes

This is `growth-100k.yaml` with seed 5302 and 22 workers. It had 3 controllers of 2 cores, 3 ingest machines of 4 with 2 partitions, 5 gateway machines of 6
and 11 worker machines of 5. The fleet has 5,952 cohorts. Once the 53,000 canaries of stage 3
run the candidate, every robot sends 10 reports/s for 20 s. Takeovers rise tenfold 14 s into that storm. In three of the four
rollouts a script killed the controllers' leader and one of ten gateways, and restarted them 10 s later. This is one run of
`af0c044d`. It had no violation, and each of its 96,155,485 reports counted once.

| | First rollout | Second | Third | Fourth | Target at 1,000,000 |
|---|---|---|---|---|---|
| The kills, relative to the evidence | None | After the last revert | 0.6 s before | 0.2 s after | |
| `evidence_to_revert`, ms | 880 | 624 | 646 | 1,099 | 1,500; 2,500 with kills |
| `onset_to_revert`, ms | 2,278 | 2,062 | 1,952 | 2,168 | |
| Lag of the simulated robots in the rollback, ms | 198 | 125 | 123 | 155 | |
| Freshness p99 of the worst 5 s, ms: activation; storm and rollback | 176; 227 | 227; 1,367 | 205; 234 | 235; 341 | |
| Server CPU per report in 8 s of the storm, µs | **6.6** | **5.5** | **5.4** | **5.7** | 4.5 |

Server CPU is the processes' time, without the tunnel. It includes 0.5 to 1.0 µs for the sampler's requests to `/metrics`.
No controller or partition had an election without a fault while robots were connected. The longest garbage collection pause
was 83 ms on an ingest node, and 137 ms on a gateway.

## The verified run

[docs/scaling.md](../docs/scaling.md) has its figures. Its 4.1 to 4.3 µs per report are not a gain of 1.3 µs over the table above. That window included
the controls' downloads of the candidate and a sampler's handshakes, and the controllers' cost does not grow with the fleet. The rehearsals at 250,000 robots had 5.1 to 5.9 µs.

The one election came 2.6 s after a rollback, when a partition's leader paused for 371 ms and the election timeout is 300 to 600 ms. A timeout that grows with
a follower's own pauses is still not built: three rehearsals had had no election, and it would slow every failover on such machines.

The slowest rollback, 1,973 ms, had a p99.9 of 469 ms after the save and a last robot at 1,704 ms. The gateways' machines retransmitted 2.2 million
segments in those seconds while their own interfaces dropped 34 packets, so the loss or delay was beyond them. From the evidence to the save took 0.3 to 1.2 s
without a fault, which is now as long as the fan-out. It was not profiled at this size.

The run on 1,000 machines did not take place: the remaining machine time did not cover it, no more than 500 machines were on offer, and 500 failed to start.
200 took its place. In all seven rollouts of that scenario, one of them without a frozen node, the cluster decided 0.5 to 3.7 s after the reference gate's look.
The replay raises freshness p99 to over 1 s, and the controls had 4.7 times their baseline of takeovers in the slowest. Neither has been shown to be the cause.

## Random faults

On one machine of 32 cores, with the changes of the rehearsals, `faults/random-faults.yaml` (42,000 robots, seed 7107) had 85 faults in 20 minutes,
504 million reports, no rollback and no violation.

**`f741acb2` failed it with 3,000 robots on three cores that also ran builds** (seed 8108, `live.timeout=13m`, 33 faults): the checker found 10 `LEASE_EXCEEDED`.
The simulated robots lagged by up to 13 s, and had no confirmed nonce for about 130 s. They lagged by 1.3 to 6.8 s when those leases ended, and a live run allows no timer
tolerance. Late timers on the robots' threads are the likely cause, but the reverts' delays were not recorded.

On 12 cores, `bda9d951` had no violation with the same seed and settings (56 faults, a lag of at most 84 ms). That does not confirm the cause: the oldest
summary was 7.6 s old, so the run had no comparable loss of contact. The checker should print by how much a lease was exceeded, beside the robots' lag.

## Earlier runs of the large inventories

The cells are from two runs of an earlier commit, of which the second had a profiler attached.

| | 42,000 robots, 310 one-site rollouts | `--robots 1000000 --cohorts 60000 --sites 400 --site-rollouts 20` |
|---|---|---|
| `fleet import`, s | 2.3; 2.7 | 8.2; 7.8 |
| Controller elections in the import and a preview | 0; 0 | 0; 0 |
| Start of a rollout to the whole fleet, s | 0.6; 0.9 | 3.3 |
| Its slowest advance, s | 0.3; 0.2 | 1.3 |
| Slowest start of a one-site rollout, s (target 1) | 0.12; 0.13 | 0.23 |
| Slowest of five rollbacks among them, s | 0.06; 0.07 | 0.18 |
| From starting all nodes to a saved decision, s (target 15 at 42,000) | 7.2; 8.5 | 15.2 |
