# Performance of the first release

These runs predate the randomization gate and revert orders. [The manual](../docs/performance.md) has the current figures.

Unless stated otherwise, the figures are from `./koru sim run scenarios/FILE --seed N --json` with 42,000 robots on one
32-vCPU AMD EPYC virtual machine with OpenJDK 17. Three nodes with all roles, three more gateways and the simulated robots share
that machine and its disk. TLS, fsync and replication are on, and links have no delay. Times run to the last reachable robot;
[simulator.md](../docs/simulator.md#output) defines them.

Cells are the median (worst) of three runs on an otherwise idle machine. Misses are bold. No run on this page had a violation.

## Report storm

`report-storm.yaml`, seeds 1441 to 1443, alternating with the `baseline` tag.

| Figure | `baseline` | `3cc98cb` | Target |
|---|---|---|---|
| `onset_to_revert` | 4.9 (4.9) s | 2.3 (2.4) s | |
| `evidence_to_revert` | 1,142 (1,421) ms | 303 (400) ms | 500 ms |
| `saved_to_revert` | 1,102 (1,365) ms | 207 (211) ms | 250 ms |
| Freshness p99 | 321 (353) ms | 135 (135) ms | 250 ms |
| Reports/s acknowledged, of 422,000 | 417,348 (417,199) | 410,795 (410,603) | |
| Server cores | 4.26 (4.35) | 2.15 (2.18) | 3 |
| Largest server RSS | 1.73 (1.79) GB | 1.32 (1.38) GB | 2 GB |
| Robots reverted | 36,700 | 31,900 | |
| Longest lag of the simulated robots | 590 (757) ms | 91 (93) ms | |

Each commit runs with its own simulator and its own default stages. As the last two rows show, much of the gain in the revert
times comes from those, not from the servers. The acknowledgements of the storm's last 1.5 s arrive after it.

## Other loads

Commit `761405c` with seeds 1471 to 1473. The concentrated storm is at `96e5650`, with seeds 1481 to 1483.

| `scenarios/load/` | Figure | Measured | Target |
|---|---|---|---|
| `concentrated-storm.yaml` (361,000 to 426,000 reports/s) | `evidence_to_revert` | 131 (155) ms | 500 ms |
| | Freshness p99 | 135 (138) ms | 250 ms |
| | Server cores | 2.21 (2.56) | 3 |
| `fleet-rollback.yaml` | `saved_to_revert` of the whole fleet | 176 (190) ms | 250 ms |
| | Server cores | 2.47 (2.72) | 3 |
| `storm-x10.yaml` † (4.2 million reports/s) | Freshness p99 | 147 (149) ms | 250 ms |
| | `evidence_to_revert` | 293 (345) ms | |
| | Server cores; largest RSS | 2.84 (2.97); 1.34 (1.44) GB | Bounded memory |
| `replay.yaml` | 32.4 million reports stored | 16.7 (23.3) s | 60 s |
| | Freshness p99 | 154 (**329**) ms | 250 ms |
| `mass-reconnect.yaml` | All robots have their directive | 4.5 (5.1) s | 10 s |
| | Freshness p99 | 3.6 (3.7) s | |

In the worst replay the host was short of CPU, and the simulated robots lagged by 285 ms. Server CPU also depends on the host,
because most of it is cache misses. On a slower one, single storms of `d6e03f2` and its parent used **3.3 to 3.5 cores**.

## Node faults

`evidence_to_revert` with a fault that strikes as the evidence crosses, in the storm. The scenarios are `report-storm-failover.yaml`
and `load/{leader,ingest,gateway}-{killed,paused,partitioned}.yaml`, shortened†, at commit `d5089d0` with seeds 1101 to 1125, and
at `f6e8889` with 1126 and 1127. The ingest node is cut off by `leader-partitioned.yaml --set live.actions.1.target=ingest`.
After the semicolon is one run of `761405c` on half of a busy machine, with seeds 1451 to 1459.

| Node | Killed (target 3 s) | Frozen (5 s) | Cut off (5 s) |
|---|---|---|---|
| Controller leader | 1.61 (1.68); 2.23 s | 3.10 (3.10); 3.15 s | 2.74 (3.19); 3.62 s |
| Partition leader | 0.70 (0.74); 1.08 s | 2.93 (2.94); 3.18 s | 2.70 (3.28); 3.81 s |
| Gateway | 0.61 (0.64); 1.26 s | 3.04 (3.07); 2.74 s | 2.82 (3.12); 2.87 s |

Each of these nodes also holds a sixth of the robots. The largest server RSS was 1.58 GB.

† `--set effects.0.onset=30s --set live.actions.0.delay=20s --set live.actions.0.duration=30s`

## Single runs

One run each, most on a machine that other work also used.

| Scenario | Commit, seed | Result |
|---|---|---|
| `load/wide-area.yaml` | `761405c`, 1460, on 16 vCPUs | With round trips of 10 to 200 ms and roaming gaps, `evidence_to_revert` was 872 ms, including the links' delay. |
| `deposed-leader.yaml` | `801c638`, 1302, on 10 vCPUs | Rolled back. 5,174 robots got a grant of the old leader, and none acted on it. |
| `bad-release.yaml` | `761405c`, 1461, on 16 vCPUs | In stage 1, `onset_to_revert` was 19.0 s and `evidence_to_revert` 221 ms. |
| `replay-flood.yaml` | `d6e03f2`, 1411 | 32.4 million reports stored in 16.0 s, with 14.4 million resent and an ingest node killed. No rollback. Freshness p99 was 735 ms. |
| `quorum-loss.yaml` | Before `866c9bb`, 3 | The advance was refused, and every canary was on the old model after 118.4 s. |
| `faults/quorum-loss-suspend.yaml` | The same | Every reachable canary was on the old model 1.2 s after `suspend`. |
| `faults/random-faults.yaml` | The same | 100 faults at 417,000 reports/s. 584 million reports stored, and no rollback. |

`quorum-loss.yaml` needs spare cores. The agent ends its lease 1.2 s early, so the run reports late reverts if the simulated
robots are starved for longer than that.

## Soak

`load/soak.yaml --seed 1430 --set live.repeat=47` at commit `639649c`, with servers and robots on 16 vCPUs of a busy machine:
61 minutes, 47 rollouts that were all rolled back in a storm, and 1.23 billion reports.

| MiB | Minute 5 | 17 | 33 | 60 |
|---|---|---|---|---|
| RSS of the nodes with all roles | 1,256 to 1,297 | 1,262 to 1,314 | 1,305 to 1,474 | 1,308 to 1,477 |
| RSS of the gateways | 947 to 990 | 955 to 998 | 968 to 1,012 | 988 to 1,031 |
| Partition log on disk | 125 | 132 | 133 | 134 |
| Controller log on disk, with the audit history | 4 | 7 | 11 | 15 |

The peak RSS was 1.55 GB. Two heaps grew between minutes 17 and 33. A gateway's RSS rises until it has used all of its initial heap.
`evidence_to_revert` had a median of 358 ms and a maximum of 1,062 ms.

| `koru cluster start` of the six nodes at `41ce7bd`, on 16 vCPUs of a busy machine | Time |
|---|---|
| 28 million stored reports | 11.0 (11.5) s |
| The soak's 1.23 billion, in two series | 10.6 (10.6) s and 12.8 (13.1) s |
| The same and 144,000 empty segment files per replica, about a month's number | 12.1 (12.9) s |

A replica lists its segment files in the background, which takes 3 s for that number with a warm page cache.

## Roofline

Unit costs are from a microbenchmark of Netty with BoringSSL on one core: 21 µs for a TLS message and its reply, 25 µs per
recipient of a fan-out, and 0.8 ms for a mutual handshake.

| Step | Floor at 42,000 robots | Measured | The gap |
|---|---|---|---|
| Summary sent to stored | Two loopback round trips and one replicated fsync, about 5 ms | p99 135 ms | Batches up to 110 ms apart |
| Evidence to the appended rollback | The same, and one more hop | 69 to 211 ms | The same batches |
| Append to the last revert, 32,000 robots | 0.8 CPU-seconds on 24 gateway threads: 33 ms | 207 ms | Directives start after about 20 ms. A gateway thread then takes 35 to 130 ms, because it shares the cores with the simulated robots, which take the rest. |
| All robots reconnect | 42,000 handshakes on 24 threads: 1.4 s | 4.5 s | The robots' side of each handshake runs on the same machine |
| Server CPU | 42,000 frames a second with replies: 0.9 cores | 2.2 | Connection threads take over half. On loopback a sender also pays for the delivery. |

## Components

| Figure | Measured | Target | Details |
|---|---|---|---|
| Replicated log, MB per CPU-second against SOFAJRaft | **1.9x** at 20 MB/s, 3.5x at 100 MB/s | 2x | [The comparison](replicated-log-speed.md#the-comparison-with-sofajraft) |
| Ingest, reports per CPU-second against Kafka | **1.38x (1.35x)** | 2x | [The comparison](ingest-cpu.md#the-last-comparison-with-kafka) |
| Stored bytes per report and replica | 3.7 | 4 | [reports.md](../docs/reports.md#cost-and-sizing) |
| Agent daemon in a storm | 0.95% of a core, 95 MiB | 1%, 128 MB | [agent.md](../docs/agent.md#resource-use) |
