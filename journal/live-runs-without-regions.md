# Live runs before the regional design

These tables were in the manual. They are of earlier commits, without network delay, and were not repeated on the current code.

Unless a section names others, the figures are of commit `f741acb2`, with 42,000 simulated robots, TLS, fsync and replication, on OpenJDK 17. Times run to the last reachable robot;
[simulator.md](../docs/simulator.md#output) defines them. Cells with two numbers are the median (worst) of three. Misses are bold. No run in these
tables had a violation.

Unless stated, three nodes with all roles, three more gateways and all robots share an otherwise idle 32-vCPU AMD EPYC virtual machine. Steal time averaged 0.3 vCPUs.
Each run started while the previous one drained its spools.

The robots of a simulator process share warmed-up code and the result of each signature check. A real agent does not:
[the journal](first-rollback.md#a-real-agent) has its times.

## Report storm

```sh
KORU_BASELINE=CHECKOUT_OF_1197fe1 benchmarks/live-table results 8101 storm
```

The runs alternate with the first release. Each commit runs its own simulator and default stages. The storm lasts from 20 to 50 s into the stage, and the harm
begins at 30 s. Every rollback is the first of its cluster.

| Figure | `1197fe1` | `f741acb2` | Target |
|---|---|---|---|
| `onset_to_revert` | 2.6 (3.0) s | 2.2 (2.9) s | |
| `evidence_to_revert` | 319 (727) ms | **211 (213) ms** | 200 ms |
| `saved_to_revert` | 200 (214) ms | 178 (191) ms | 250 ms |
| Freshness p99 | 145 (145) ms | 129 (133) ms | 250 ms |
| Server cores | 2.68 (2.73) | **3.08 (3.17)** | 3 |
| Largest server RSS | 1.34 (1.37) GB | 1.32 (1.35) GB | 2 GB |
| Reports acknowledged per second, mean of the storm | 404,000 | 398,000 | |
| Robots reverted | 31,900 | 21,600 | |
| Longest lag of the simulated robots | 73 (94) ms | 99 (100) ms | |

Of `onset_to_revert`, 1.7 to 2.5 s pass until the events suffice, and 0.2 s are the model switch. The rollback was appended 22 to 44 ms after the
reference gate's alarm, and the median robot reverted 71 to 88 ms after that. The cluster lacks the latest events at a look, and can need a later one, about 0.5 s on.
That happened in none of these three runs. [The journal](first-rollback.md#a-third-attempt) has the profile and the limit of this hardware.

Of the server cores, the gateways' connection threads use 1.7, the partition's threads 0.4 and the optimizing compilers 0.15.

## With a failed node

```sh
benchmarks/live-table results SEED SCENARIO    # one row; "faults" runs them all
```

Each row is three rollouts in one cluster, 3 s apart, with the storm from 4 to 16 s into the stage, and the onset at 12 s.
The fault strikes as the reference gate alarms, and lasts 6 s. The majority is lost for 11 s, from 5 s before the onset.
The table was measured with shorter faults: 4 s, 10 s, and robots' dropouts of about 4 s instead of 40.
Every revert ended before its fault did. A controller's node also runs a gateway and a partition replica, which fail with it.

| Fault | Scenario; seed | `onset_to_revert` | `evidence_to_revert` | Target |
|---|---|---|---|---|
| Controller leader killed | `report-storm-failover`; 8111 | 1.8 (2.5) s | **531 (558) ms** | 500 ms |
| Controller leader frozen | `load/leader-paused`; 8112 | 2.1 (2.3) s | 317 (372) ms | 500 ms |
| Controller leader cut off | `load/leader-partitioned`; 8113 | 1.7 (2.0) s | 253 (276) ms | 500 ms |
| Gateway killed | `load/gateway-killed`; 8118 | 2.2 (2.3) s | 301 (523) ms | 700 ms |
| Gateway frozen | `load/gateway-paused`; 8120 | 2.1 (2.1) s | 173 (194) ms | 1 s |
| Gateway cut off | `load/gateway-partitioned`; 8116 | 1.8 (1.9) s | 228 (283) ms | 1 s |
| Partition leader killed | `load/ingest-killed`; 8119 | 2.0 (2.3) s | 207 (289) ms | 700 ms |
| Partition leader frozen | `load/ingest-paused`; 8121 | 1.6 (1.6) s | 216 (265) ms | 1.5 s |
| Partition leader cut off | `load/ingest-partitioned`; 8117 | 2.1 (2.2) s | 156 (520) ms | 1.5 s |
| No majority | `load/no-majority`; 8114 | 1.5 (2.2) s | 295 (406) ms | 1 s |

A killed leader costs more than a frozen one, because its gateway's robots fail over during the fan-out, on the same cores.
Without a majority, harm that needs a probe waits for a majority, or for the lease.

## Separate machines

These runs used 15 virtual machines, set up as in [scaling.md](../docs/scaling.md), which has the larger fleets.

| Scenario | Seed | `onset_to_revert` | `evidence_to_revert` |
|---|---|---|---|
| `load/first-stage-storm`, 12 rollouts | 8105 | 5.1 (**22.5**) s; 10 were within the target of 8 s | 103 (145) ms in the 11 that have it |
| `load/all-three-failures`, with the leader and a gateway frozen during the reconnection | 8106 | 3.4 (3.9) s | 1.75 (1.96) s, target 2.5 |

Stage 1 has about one harmful event a second, so its time varies with their arrival.

## Cost of the bug fixes

```sh
./koru sim run scenarios/report-storm-failover.yaml --seed 9402 --set effects.0.onset=30s \
  --set live.actions.0.delay=20s --set live.actions.0.duration=30s
```

The two commits ran alternately on a virtual machine of 32 cores, with the leader killed, and had no violation. Its host was short of CPU time, by 17 and 11 cores
in the first pair, which gave every worst value, and by up to 6 in the others. These runs therefore cannot show a small difference.

| Figure | `7ed38c35` | `bac28492` |
|---|---|---|
| `onset_to_revert` | 3.3 (3.7) s | 2.4 (5.6) s |
| `evidence_to_revert` | **654 (1,414) ms** | **740 (2,612) ms** |
| Freshness p99 | **489 (1,887) ms** | **559 (9,471) ms** |
| Server cores | **3.95 (4.36)** | **4.12 (4.64)** |
| Reports acknowledged per second, mean of the storm | 398,000 (396,000) | 397,000 (**200,000**) |

## Without storage, and after a restart

These are of commit `5d24ca8a`, with three runs each and no violation: `./koru sim run scenarios/SCENARIO.yaml --seed N`. The first four scenarios have 7,000 robots, and ran side by side on eight cores each.
No robot got the model back in them, and no report was lost or counted twice.

| Scenario | Seeds | `evidence_to_revert`, ms | `onset_to_revert`, s | Target |
|---|---|---|---|---|
| `limits/ingest-killed` | 9510, 9530, 9550 | 215; 196; 592 | 2.5; 2.7; 2.7 | 1 s from the evidence |
| `limits/ingest-stalled` | Those plus 1 | 311; 248; 239 | 4.3; 2.4; 1.5 | The same |
| `limits/watch-ingest-killed`, to the first revert | Plus 2 | 983; 806; 700 | 1.7; 1.4; 1.3 | The same |
| `limits/watch-ingest-stalled`, likewise | Plus 3 | 794; 838; 782 | 1.6; 1.5; 1.4 | The same |
| `report-storm-failover`, 42,000 robots | 9520, 9540, 9560 | 734; 908; 748 | 2.4; 3.2; 3.2 | |
| `limits/restart-all`, 14,000 robots | Those plus 1 | 4,387; 5,259; 5,834 | 7.2; 8.1; 7.5 | 15 s from the onset |

With 100,000 robots on this one machine (`benchmarks/large-fleet`), three runs acknowledged 957,000 to 960,000 reports/s without a violation. Their freshness p99 of **321 to 643 ms** misses the target of 250,
because the rollback saturates the cores that the servers share with the robots. `evidence_to_revert` was 1.5 to 2.3 s ([the runs](rollback-burst.md#100000-robots-on-one-machine)).

## Single runs

`benchmarks/live-table results SEED SCENARIO` runs one row, and `single` all four.

| Scenario | Seed | Result | Target |
|---|---|---|---|
| `load/api-load`, timed like the report storm | 8122 | Freshness p99 128 ms; `evidence_to_revert` 175 ms | Freshness 500 ms |
| `load/twelve-metrics`, timed likewise | 8123 | **3.82 cores**, freshness p99 234 ms, 3.7 stored bytes per report, an RSS of 1.96 GB, and `evidence_to_revert` 381 ms | 3.5; 250 ms; 13 |
| `faults/power-loss`, for 20 s | 8115 | 99% of the robots deliver again **16.1 s** after the servers start. Nearly all were connected after 12 s, but no report had been acknowledged yet | 15 s |
| `faults/lossy-links`, with a storm of 30 s | 8124 | No rollback. After the storm's first 8 s, 20 to 45 connection attempts a second. Freshness p99 731 to 775 ms per 5 s. The run was stopped before its history check | No reconnection storm |

In the 35 starts of the 50% stage, each at least 12 s before the harm, the gate made no false rollback.

With 7,000 robots, on one virtual machine of 8 cores:

| Scenario | Seed | Result |
|---|---|---|
| `probe-confirms` | 8201 | Rolled back 219 s after the onset, with the leader killed during the probe. **That was 60 s after the reference gate** |
| `probe-clears` | 8202 | Cleared 151 s after the probe's start |
| `faults/lossy-links` | 8203 | No rollback, and a freshness p99 of 831 ms |

[Guarantees](../docs/guarantees.md#longer-checks) has the runs of `faults/random-faults`.

[The journal](live-runs-b4031fb0.md) has the last runs of the other scenarios, which are of earlier commits.

## Larger fleets

The following runs are of `f741acb2`, one per scenario and seed, with TLS, fsync and replication. None had a violation. The machines
are AMD EPYC virtual machines with 4 GiB per core and OpenJDK 17. Their tunnelled network uses their own cores, and their speeds
differ by up to a factor of 2. Each interface's transmit queue length was raised from 2,000 to 30,000. Misses are bold.

## 1,000,000 robots

Create a cluster as in [operations.md](../docs/operations.md) with the layout below, then run the [simulator](../docs/simulator.md#separate-machines):

```
koru cluster settings --site-activations-per-second 1000 --cluster-directory DIR
KORU_JAVA_OPTIONS='-XX:+AlwaysPreTouch -Xms18g -Xmx26g' koru sim run scenarios/load/growth-1m.yaml --seed 8101 \
    --set 'live.releases=[scripted,immediate,scripted]' --set live.repeat=3 --set live.warm_up=8s \
    --cluster-directory DIR --listen HOST:9000 --workers 250 --json
KORU_JAVA_OPTIONS='-Xms4g -Xmx4g' koru sim robots --cluster-directory DIR --coordinator HOST:9000 --threads 3    # each worker
```

The workers also had the JVM options of `LocalWorkers`. Of 138 worker machines, those whose hosts stole the most time started last, and 13 were spares.

The fleet has 60,000 cohorts at 400 sites. Once the 545,000 canaries of stage 3 run the candidate, every robot sends 10 reports/s,
and takeovers rise tenfold 17 s later. In an `immediate` release, the storm and the harm begin with that stage. In every third rollout, a script killed
the controllers' leader and one gateway within 0.4 s of the evidence, and restarted them 5 s later.

| Three rollouts each | In the storm | From the first activation | Leader and gateway killed |
|---|---|---|---|
| `evidence_to_revert`, ms | 1,203; 1,309; 883 | 1,973; 1,628; 1,217 | 999; 949; 1,355 |
| Its target, ms | 1,500 | 2,500 | 2,500 |
| `onset_to_revert`, ms | 2,307; 2,646; 2,160 | 3,026; 3,280; 2,659 | 2,205; 2,279; 2,394 |
| `saved_to_revert`, ms; negative if an order came first | 643; 670; 427 | 1,704; 434; 432 | -209; 12; -188 |
| Robots reverted, thousands | 546; 542; 542 | 311; 517; 482 | 545; 543; 544 |
| Lag of the simulated robots in the rollback, ms | 293; 241; 147 | 152; 209; 94 | 146; 79; 149 |
| Freshness p99 of the worst 5 s before the rollback, ms | 317; 499; 395 | 343; 359; 331 | 311; 351; 445 |
| The same in and after it, ms | 407; 711; 623 | 1,679; 355; 523 | 259; 431; 365 |
| Server CPU per report, µs (target 4.5) | 4.3; 4.3; 4.3 | | 4.2; 4.2; 4.1 |

Server CPU is the processes' time, without the tunnel, in the 6 s before the harm, divided by 10 million reports/s.

| Whole run | |
|---|---|
| Reports stored; lost; counted twice | 2,164,499,319; 0; 0 |
| Rollbacks or probes before the harm | 0 |
| Elections without a fault, while robots were connected (target 0) | **1**, in a garbage collection pause of 371 ms on a partition's leader |
| Import; connecting all robots; history check on 8 cores | 10 s; 15 s; 33 s |

## Stage starts

`load/stage-start.yaml` gives a good model to half of the fleet within seconds, and an operator rolls it back. Each run has
`live.repeat=10`, `live.warm_up=4s` and `history.duration=2d`. None had an election while robots were connected.

| Robots; machines; seeds | Rollbacks or probes by the gate | `saved_to_revert`, ms | Freshness p99, ms | Largest lag of the simulated robots, ms |
|---|---|---|---|---|
| 250,000; 54; 8102 | 0 in 10 | 187 to 367 | 198 | 325 |
| 42,000; 15; 8103 and 8104 | 0 in 20 | 124 to 912 | 137; 187 | 502 |

## 42,000 robots on many machines

`load/all-three-failures.yaml` (seed 8109) ran on 200 machines, of which 187 were workers with one core, the serial collector and the first compiler tier.
While 3,000 robots replayed their backlog, a script froze the leader and one of six gateways for 10 s, from 0.7 to 1.1 s before the evidence.
**The target is for 1,000 machines, on which this commit has not run.** [A section above](#separate-machines) has the scenario on 15.

| | First rollout | Second | Third |
|---|---|---|---|
| `evidence_to_revert`, ms (target 2,500) | **4,035** | 1,604 | 2,447 |
| `onset_to_revert`, ms | 5,761 | 3,436 | 3,975 |
| `saved_to_revert`, ms | 335 | 745 | 1,227 |
| Lag of the simulated robots in the rollback, ms | 697 | 132 | 150 |

In the first rollout, the new leader started five probes and rolled back 3.7 s after the reference gate's alarm. The cause is not known.

## Large inventories and many rollouts

`benchmarks/large-inventory` runs three nodes with all roles, one partition and the default heap on one machine, here with
8 cores. No robots connect. This is one run, with 42,000 robots and 310 one-site rollouts.

| | Seconds | Target |
|---|---|---|
| `fleet import` | 2.9 | |
| Start of a rollout to the whole fleet; its slowest advance; its rollback | 2.0; 0.5; 0.3 | |
| Slowest start of a one-site rollout | 0.67 | 1 |
| Slowest of five rollbacks among them | 0.19 | |
| From starting all nodes to a saved decision, three times | 11.7; 13.6; 10.9 | 15 |

The import caused no election. [The journal](scaling.md#earlier-runs-of-the-large-inventories) has an earlier commit's times with 1,000,000 robots.

## The layout for 1,000,000 robots

| Role | Machines × cores | Heap, with `-XX:+AlwaysPreTouch` | Cores used in the storm | While a model is downloaded |
|---|---|---|---|---|
| Controller | 3 × 8 | `-Xms16g -Xmx16g` | 1.1 to 1.4 | 6 |
| Ingest, with 16 partitions | 24 × 5 | `-Xms8g -Xmx8g` | 10 to 12 | 25 |
| Gateway, two per machine | 66 × 8 | `-Xms3g -Xmx3g` | 29 to 32 | 186 |
| Simulator worker, two per machine | 125 × 7 | | | |

The gateways used up to 277 cores while the fleet connected. So plan one gateway core per 4,000 robots, plus the network's own cost.
