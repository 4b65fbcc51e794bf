# Live runs before standbys were ordered by delivery

These were the published figures until `f741acb2`. They are of commit `b4031fb0` unless stated, with 42,000 robots.
[first-rollback.md](first-rollback.md#a-third-attempt) has the changes since, and [earlier-live-runs.md](earlier-live-runs.md) the runs before.

| Layout | Hardware |
|---|---|
| One machine | An otherwise idle 32-vCPU AMD EPYC virtual machine. Three nodes with all roles, three more gateways and all robots share it. Steal time averaged 0.2 to 1.2 vCPUs per run, and under 0.3 around each rollback. Each run started while the previous one drained its spools |
| Separate machines | 15 virtual machines: 3 controllers (3 cores each), 3 ingest nodes (4), 3 with two gateways (7), 5 for robots (6) and a coordinator. Their tunnelled network uses their own cores, and their speeds differ by up to a factor of 2 |

## Report storm

`report-storm.yaml`, seeds 6401 to 6403, on one machine, alternating with the first release. Each commit runs its own simulator and
default stages. The options are `--set effects.0.onset=30s --set live.actions.0.delay=20s --set live.actions.0.duration=30s`.

| Figure | `1197fe1` | `b4031fb0` | Target |
|---|---|---|---|
| `onset_to_revert` | 2.4 (2.5) s | 2.4 (2.4) s | |
| `evidence_to_revert` | 414 (619) ms | **308 (753) ms** | 200 ms |
| `saved_to_revert` | 204 (208) ms | 217 (**272**) ms | 250 ms |
| Freshness p99 | 148 (148) ms | 131 (134) ms | 250 ms |
| Server cores | 2.76 (2.90) | **3.04 (3.11)** | 3 |
| Largest server RSS | 1.34 (1.38) GB | 1.39 (1.43) GB | 2 GB |
| Reports acknowledged per second, mean of the storm | 404,000 | 398,000 | |
| Robots reverted | 31,700 | 21,800 | |
| Longest lag of the simulated robots | 89 (90) ms | 219 (231) ms | |

The two commits' ranges overlap for all three times. Of the 2.4 s, 1.4 to 1.9 s pass until the events suffice, and 0.2 s are the model switch. The rollback
was appended 36, 36 and 536 ms after the reference gate's alarm: the cluster lacks the latest events at a look, and can need a later one. The median robot
reverts 77 to 107 ms after the append. [The journal](first-rollback.md) has the profile and the limit of this hardware.

## With a failed node

On one machine. Each row is three rollouts in one cluster, with the storm from 5 to 20 s into the stage, the onset at 15 s, `live.warm_up=5s`,
and robots' dropouts of about 6 s instead of 40. The fault strikes as the reference gate alarms, and lasts 6 s. A controller's node also runs a gateway and a
partition replica, which fail with it. In every row, the cluster's first rollback had the longest `evidence_to_revert`.

| Fault | Scenario; seed | `onset_to_revert` | `evidence_to_revert` | Target |
|---|---|---|---|---|
| Controller leader killed | `report-storm-failover.yaml`; 6413 | 2.2 (2.5) s | **579 (789) ms** | 500 ms |
| Controller leader frozen | `load/leader-paused.yaml`; 6412 | 2.4 (2.7) s | 451 (**606**) ms | 500 ms |
| Gateway killed | `load/gateway-killed.yaml`; 6414 | 2.1 (2.3) s | 533 (541) ms | 700 ms |
| Gateway frozen | `load/gateway-paused.yaml`; 6415 | 2.0 (2.2) s | 254 (375) ms | 1 s |
| Partition leader killed | `load/ingest-killed.yaml`; 6411 | 2.3 (2.3) s | 275 (612) ms | 700 ms |
| Partition leader frozen | `load/ingest-paused.yaml`; 6416 | 2.3 (2.3) s | 230 (318) ms | 1.5 s |

Network partitions were last measured at `14933f1f`, before it was rebased, with the default dropouts:

| Fault | Scenario; seed | `onset_to_revert` | `evidence_to_revert` | Target |
|---|---|---|---|---|
| Controller leader cut off | `load/leader-partitioned.yaml`; 5204 | 1.6 (3.8) s | 324 (**829**) ms | 500 ms |
| Gateway cut off | `load/gateway-partitioned.yaml`; 5206 | 1.8 (2.3) s | 286 (533) ms | 1 s |
| Partition leader cut off | `load/ingest-partitioned.yaml`; 5205 | 2.1 (2.2) s | 216 (402) ms | 1.5 s |
| No majority, from 5 s before the onset | `load/no-majority.yaml`; 5209 | 2.6 (3.5) s | 382 (890) ms | 1 s |

Without a majority, harm that needs a probe waits for a majority, or for the lease.

## Separate machines

| Scenario | Commit; seed | `onset_to_revert` | `evidence_to_revert` |
|---|---|---|---|
| `load/first-stage-storm.yaml`, 15 rollouts | `e0c82f69`; 5102 | 5.7 (**23.3**) s; 9 were within the target of 8 s | 102 (180) ms |
| `load/all-three-failures.yaml`, with the leader and a gateway frozen 0.3 to 2.3 s before the evidence | `b699a8bc`; 5103 | 3.3 (3.8) s | 1.1 (2.0) s, target 2.5 |

Stage 1 has about one harmful event a second and needed 3 to 11, so its time varies with their arrival. [Scaling](../docs/scaling.md) has larger fleets.

## Single runs

On one machine:

| Scenario | Seed | Result | Target |
|---|---|---|---|
| `load/api-load.yaml`, timed like the report storm | 6431 | Freshness p99 187 ms; `evidence_to_revert` 280 ms | Freshness 500 ms |
| `load/twelve-metrics.yaml`, timed likewise | 6432 | 3.40 cores, freshness p99 136 ms, 3.6 stored bytes per report, and an RSS of 1.94 GB | 3.5; 250 ms; 13 |
| `faults/power-loss.yaml` | 6433 | 99% of the robots deliver again **15.7 s** after the servers start. On 16 of the cores, at an earlier commit: **22.8 s** | 15 s |
| `faults/lossy-links.yaml`, at `713c19a9` | 5414 | No rollback, about 45 connection attempts a second in the storm, and a freshness p99 of 731 ms | No reconnection storm |

In the 23 starts of the 50% stage at `b4031fb0`, each at least 15 s before the harm, the gate made no false rollback.

With smaller fleets, on five or six cores of a busy machine:

| Scenario | Robots; commit; seed | Result |
|---|---|---|
| `faults/random-faults.yaml` | 5,000; `b699a8bc`; 5301 | 100 faults, 98 million reports and no rollback |
| `probe-confirms.yaml` | 7,000; `4c0ee0a`; 4203 | Rolled back 264 s after the onset, with the leader killed during the probe |
| `probe-clears.yaml` | 7,000; `4c0ee0a`; 4204 | Cleared 194 s after the probe's start |
| `load/no-majority-last-stage.yaml`, with takeovers x80 | 5,000; `4c0ee0a` | `evidence_to_revert` 843 ms, by the gross harm rule |
| A good model in a storm, with all servers confined to one core for 40 s | 14,000; `4c0ee0a`; 4201 | Freshness p99 rose to 16 s. No robot reverted, and robots made about 150 connection attempts a second |
