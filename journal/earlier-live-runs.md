# Live runs before the fan-out was fixed

These single runs were the published figures until `9454f50`. [first-rollback.md](first-rollback.md) explains the slow ones.

| Figure | `1197fe1` | `08f9c20` | Target |
|---|---|---|---|
| `onset_to_revert` | 1.8 (3.0) s | 3.7 (4.2) s | |
| `evidence_to_revert` | 287 (312) ms | **1,742 (2,189) ms** | 200 ms |
| `saved_to_revert` | 201 (215) ms | **1,188 (2,066) ms** | 250 ms |
| Freshness p99 | 142 (144) ms | **559 (623) ms** | 250 ms |
| Server cores | 2.54 (2.60) | **3.03 (3.22)** | 3 |
| Largest server RSS | 1.33 (1.34) GB | 1.34 (1.36) GB | 2 GB |
| Robots reverted | 31,500 | 21,600 | |
| Longest lag of the simulated robots | 93 (94) ms | 783 (1,306) ms | |

| Scenario | Commit, seeds | Figure | Measured | Target |
|---|---|---|---|---|
| `load/first-stage-storm.yaml` | `ee9012b`, 2111 | `onset_to_revert` | 6.8 (**10.0**) s | 8 s |
| | | `evidence_to_revert` | 97 (222) ms | |
| `load/all-three-failures.yaml`, with the leader and a gateway frozen in a new cluster's first rollout | `ee9012b`, 2121 to 2123 | `evidence_to_revert` | **3.9 (4.3) s** | 2.5 s |
| | | `onset_to_revert` | 5.5 (5.7) s | |
| `load/stage-start.yaml` | `d274fa2`, 2103; `ee9012b`, 2125 | False rollbacks | 0 of 20 | 0 |
| `probe-clears.yaml` | `ee9012b`, 2124 | From the probe's start to its clear | 112 s | |
| `faults/lossy-links.yaml` | `dd02097`, 2105 | Rollbacks; connection attempts late in the storm | 0; 43 a second | No storm |

On one machine at `08f9c20`. Runs marked ‡ shared it with another run of 42,000 robots.

| Scenario | Seed | Result |
|---|---|---|
| `load/twelve-metrics.yaml` | 2151 | **3.99 cores** (target 3.5), freshness p99 **469 ms** (250), 4.3 stored bytes per report (13) |
| `load/api-load.yaml`, for 30 s | 2151 | Freshness p99 **955 ms** (target 500), `evidence_to_revert` 4.1 s |
| `faults/power-loss.yaml` | 2152 | 99% of the robots deliver again **21.8 s** after the servers start (target 15) |
| `deposed-leader.yaml`‡ | 2152 | 6,219 robots got a grant of the old leader, and none acted on it |
| `replay-flood.yaml`‡ | 2152 | The backlog was stored in 17.9 s. No rollback and no probe |
| `quorum-loss.yaml`‡ | 2153 | Every canary was on the old model after 118.5 s |
| `bad-release.yaml`‡ | 2153 | `onset_to_revert` 8.7 s |
| `subtle-regression.yaml`‡ | 2153 | `onset_to_revert` 70 s |

On smaller machines:

| Check | Commit | Result |
|---|---|---|
| `koru sim seeds --first 3000 --count 1500` | `08f9c20` | No failure in 36,559 faults, with 272 probes |
| `faults/random-faults.yaml`, 5,000 robots, seed 2104 | `12cd3db` | 100 faults, 68 million reports and no rollback |
| `probe-confirms.yaml`, 7,000 robots, seed 3 | `bed96db` | Rolled back 279 s after the onset, with the leader killed during the probe |
| `tools/promise_check/run.py 2201` | `dd02097` | No violation among its reports and 1,521 confirmed writes |

## One machine at `713c19a9`

These were the published figures until `b4031fb0`.

### Report storm

`report-storm.yaml`, seeds 5401 to 5403, on one machine, alternating with the first release. Each commit runs its own simulator and
default stages. The options are `--set effects.0.onset=30s --set live.actions.0.delay=20s --set live.actions.0.duration=30s`.

| Figure | `1197fe1` | Now | Target |
|---|---|---|---|
| `onset_to_revert` | 2.4 (2.9) s | 2.1 (2.2) s | |
| `evidence_to_revert` | 269 (318) ms | **319 (357) ms** | 200 ms |
| `saved_to_revert` | 182 (196) ms | **284 (303) ms** | 250 ms |
| Freshness p99 | 140 (144) ms | 130 (132) ms | 250 ms |
| Server cores | 2.44 (2.46) | 2.52 (2.65) | 3 |
| Largest server RSS | 1.33 (1.39) GB | 1.28 (1.37) GB | 2 GB |
| Robots reverted | 31,900 | 21,900 | |
| Longest lag of the simulated robots | 71 (74) ms | 170 (171) ms | |

The ranges of `onset_to_revert` overlap. Of its 2.1 s, about 1.6 s pass until the events suffice, and 0.2 s are the model switch. The rollback is appended
35 to 54 ms after the evidence, and the median robot reverts 94 ms later. [The journal](../journal/first-rollback.md) has the profile and the limit of this hardware.

### With a failed node

On one machine. Each row is three rollouts in one cluster, with the storm from 5 to 20 s into the stage, the onset at 15 s, and
`live.warm_up=5s`. The fault strikes as the reference gate alarms, and lasts 6 s. A controller's node also runs a gateway and a
partition replica, which fail with it. A cluster's first rollback is usually its slowest.

| Fault | Scenario; seed | `onset_to_revert` | `evidence_to_revert` | Target |
|---|---|---|---|---|
| Controller leader killed | `report-storm-failover.yaml`; 5404 | 2.5 (2.5) s | 470 (**518**) ms | 500 ms |
| The same on `1197fe1`, run just before | | 3.5 (3.7) s | 1,482 (1,560) ms | |
| Controller leader frozen | `load/leader-paused.yaml`; 5415 | 1.8 and 2.5 s | 475 and **602** ms | 500 ms |
| The same\*† | 5201 | 2.8 (4.7) s | **967 (2,259) ms** | 500 ms |
| Controller leader cut off\* | `load/leader-partitioned.yaml`; 5204 | 1.6 (3.8) s | 324 (**829**) ms | 500 ms |
| Gateway killed\*† | `load/gateway-killed.yaml`; 5208 | 2.2 (2.8) s | 627 (**745**) ms | 700 ms |
| Gateway frozen\*† | `load/gateway-paused.yaml`; 5203 | 2.4 (2.7) s | 515 (658) ms | 1 s |
| Gateway cut off\* | `load/gateway-partitioned.yaml`; 5206 | 1.8 (2.3) s | 286 (533) ms | 1 s |
| Partition leader killed\*† | `load/ingest-killed.yaml`; 5207 | 4.4 (4.9) s | **1,618 (2,835) ms** | 700 ms |
| Partition leader frozen\*† | `load/ingest-paused.yaml`; 5202 | 2.1 (3.0) s | 541 (956) ms | 1.5 s |
| Partition leader cut off\* | `load/ingest-partitioned.yaml`; 5205 | 2.1 (2.2) s | 216 (402) ms | 1.5 s |
| No majority, from 5 s before the onset\* | `load/no-majority.yaml`; 5209 | 2.6 (3.5) s | 382 (890) ms | 1 s |

\* At `14933f1f`, before it was rebased. † The host withheld 2 to 8 of the 32 vCPUs on average, most in seeds 5201 and 5207.

In one rollout of seed 5415 the robots had reverted before the reference gate alarmed, so it had no fault and is left out. Without a
majority, harm that needs a probe waits for a majority, or for the lease.

### Single runs

| Scenario | Seed | Result | Target |
|---|---|---|---|
| `load/api-load.yaml`, timed like the report storm | 5411 | Freshness p99 347 ms; `evidence_to_revert` 442 ms | Freshness 500 ms |
| `faults/power-loss.yaml` | 5412 | 99% of the robots deliver again 14.9 s after the servers start. On 16 of the cores, at an earlier commit: **22.8 s** | 15 s |
| `faults/lossy-links.yaml` | 5414 | No rollback, about 45 connection attempts a second in the storm, and a freshness p99 of 731 ms | No reconnection storm |
| `load/twelve-metrics.yaml` | 5413 | 3.17 cores, freshness p99 133 ms, 2.8 stored bytes per report | 3.5; 250 ms; 13 |

In 56 starts of the 50% stage, each at least 15 s before the harm, the gate made no false rollback.

At `b4031fb0`, the four scenarios with a network partition (seeds 6417 to 6420, and 6441) ended with "No value present" while they created their six nodes,
under a `KORU_PORT_RANGE` of 1,000 or 2,000 ports. `LinkProxy.findUnusedBasePort` reserves seven port blocks for each of 30 routes and uses one, which exhausts such a range.
