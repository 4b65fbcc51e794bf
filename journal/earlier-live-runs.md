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
