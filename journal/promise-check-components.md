# Promise check with components and regions

The tester is a model that wrote none of Koru's code. All runs used `54d5e805`, real processes and only the client compiler
(`-XX:TieredStopAtLevel=1`). They shared three cores of a machine with a load of 60 to 410. The fleets were small, so the times say nothing about scale.

## Promises

| Source | Promise | Checked by |
|---|---|---|
| Guarantees | P1 to P5 | `run.py`; P2 to P5 for each component, and P1 for tokens, in `components.py` |
| Components | A rollback, hold or recall leaves the other components alone. No dependent runs beside an incompatible version | `lose_regions`, `hold_offline_robot`, `recall_without_majority` |
| Reverts | An unsaved order reverts, survives restarts, and is saved later | `lose_regions`, `recall_without_majority` |
| Evidence | Without ingest nodes, critical events roll back, and each counts once. A report names each component's model | `lose_ingest_nodes`, the three exports |
| Holds | A command or guard works offline. The hold survives a restart, is reported, and ends with its release | `hold_offline_robot`, `guard_offline_robot` |
| Regions | One can be paused, killed or erased | Most scenarios |
| Key rotation | Rollouts continue, and a robot that was offline throughout follows by itself | `rotate_keys` |

Not checked: pins, site nodes, agents of `9eedafde`, the refusal of retired keys, the gate's statistics, full or slow disks, power loss, and a region that
runs on behind a network partition.

## Runs

| Script, seed | Scenarios | Result |
|---|---|---|
| `run.py` 12101 | All | **Ended early**, with no violation in 305,923 reports. The last lease ended after 118.7 s. The export without node 1 was equal; that without node 2 exited with 6, so it, that without node 3, and the token writes are unchecked |
| `components.py` 12201 | Hold, ingest nodes, regions, rotation | **Ended early** at exit code 12 of `trust rotate`, with exports and writes unchecked. 65 expectations held. **24 violations**, all safe stops that the script caused: it could not load a built-in model |
| `components.py` 12202 | Recall, rotation, guard, ingest nodes | 62 expectations held, as did 3,643 confirmed writes. Of 40,249 reports 38,822 were stored once, and exactly the other 1,427 were in gaps. **12 violations**, all from the checker (below) |
| `components.py` 12203 | Hold, regions | No violation: 55 expectations, 1,180 confirmed writes, and 10,122 reports, 512 of them in gaps |

Seeds 12201 and 12202 were each started once before, and stopped during the cluster's start to correct the script.

Without any ingest node and without the leader, the canaries left the model 0.2 s after the last critical event (two runs). The three leases of an offline robot ended after 118.4 to 118.6 s.

Each expectation of the real records of 12201 and 12202 was also broken once by an inserted switch, as were the requirement and the exports. The checker detected all 141 corruptions.

## Findings

- `exports.py` infers gaps from sequence numbers, which miss a gap at the end of a session. Robot 0 lacked exactly the 270 reports of its total, 19 of them there.
  `components.py` now compares gaps only with the robots' records.
- `trust rotate` exited with 12 in both runs, although all six nodes had installed their keys. It visits the nodes serially, waits 1 s for each answer, and starts no further pass after 10 s.
  The script now repeats it, as documented.
- The export of 12101 found no leader for 10 s, although the logs show an election during that time. One voter had started 10 s before. The cause was not found.

## Changed fault tests

These were compared by reading, with their versions before the named change.

| Test | Verdict |
|---|---|
| `FaultSchedule`, `FaultCatalog` | More faults, but **"unavailable partitions" counts as a cluster outage**, which waives P4's deadline although controllers and gateways work |
| `AlarmDelegationTest` | **The order may come 1 s later.** The former limit now applies to a withdrawal from every cohort |
| `ReportSpoolTest` | **The spread is sampled after 6 s instead of 3**, so the first backlog may take twice as long. The final deadline is the same |
| `upgrade.py` | More paths, but **the run against the instructions upgrades all agents before its last rollout**. No cluster has agents of three releases |
| `HookSwitchTest` | **Four expected failures now require an ambiguous report instead of the right model**, as the design does. They assert the flag, not a stored report |
| `ModelTimelineTest` | Stricter for current agents. **Nothing shows the two former failures for agents of `9eedafde`**, which remain |
| `watch.test.js`, `dashboard-actions.test.js` | The same tolerances and values, but they wait longer: 300 s instead of 30 s for 20 events, and a retry of the counts |
| `CountingTest` (`065376e3`) | **Weaker**: it forbade every probe after a replay. It now requires five pages for late harm, and checks no probe's rule or scope |
| `SiteOutageRun` (`cc2c85dc`) | **Weaker**: each robot must have run the model once, not all at the same time, so a site that never returns for good passes |
| `test_site_node.py` (`065376e3`) | **Weaker**: the release is checked only with `probes: false` |
| `CriticalEventsTest` (`065376e3`) | The same assertion, but the test now sets late counting on the restored counter itself |
| `GateCountRun`, `ArrivingRobotTest` | Stricter |
| `IngestNodeTest` | As strict. `FailingDiskTest` has the case of one disk |

Five of these have since been repaired:

| Test | Now |
|---|---|
| `FaultSchedule` | Unavailable partitions waive nothing. No seed needed that exemption |
| `AlarmDelegationTest`, `ReportSpoolTest` | The limits of `9eedafde`, by changes to the gate and to the [pacing](uplink-pacing.md#after-an-outage-the-second-attempt) |
| `HookSwitchTest` | The four cases assert which reports of the saved spool are ambiguous |
| `ModelTimelineTest` | Has both expected failures for agents of `9eedafde` again |

Seeds with requirements had also discarded every violation of `ROBOT_STOPPED` and `SWITCH_WITHOUT_DECISION`. They now accept only a switch that a requirement forces.
That check does not bound the length of a stop. One run with holds (seed 30118, before `6a72c838`) failed `ExactTimelines`: the partitions were down, the robot's disk failed, and
its agent then crashed, so nothing had recorded the candidate's last 31 s. That is a known issue, which the checker does not excuse. The seed no longer reaches it.

The gate's tests at `80b432bc`, before any later repair:

| Test | Verdict |
|---|---|
| `ExperimentSchedulerTest` | **Weaker**: no check of the notes after a failover, nor of the page for harm that outlasts a switch; a clear may take 125 minutes instead of 10; no bound of 50 switched cohorts; any probe may be the fleet's, not the first |
| `WatchEscapesTest` | **Weaker**: a doubled rate may be cleared first, though it must now be rolled back; only probes with one note count for a mild rise; the washout case runs without sequential probes |
| `PreemptedProbeTest` | **Weaker**: one case starts 10 minutes later, and any probe may match, not the first |
| `RestartedHoldsTest` | The rise is x3 instead of x5, with three seeds. As strict for the deferral |
| `WatchEvidenceTest` | **Weaker**: the promotion may take 3 hours instead of 2 |
| `FrozenProbeTest`, `StaleProbeTest`, `GrossHarmConfirmationTest`, `InterruptedConfirmationTest` | The same final assertions, and one expected failure passes. **Their set-up allows 10 minutes and an hour**, where it allowed 2 minutes twice, or 40 s |
| `FloodEvidenceTest` | Stricter |
