# Final promise check

The tester is a model that wrote none of Koru's code. All runs used real processes, 4 to 18 robots and `-XX:TieredStopAtLevel=1`, on 32 shared cores with a load of
83 to 191, so the times say nothing about scale. No run lost a confirmed report or write, or stored a report twice. One result [differed from the manual](#findings).

## Promises

`sums` and `hooks` are temporary scripts on the harness of `tools/promise_check`, and were not kept.

| Source | Promise | Script and faults |
|---|---|---|
| [Guarantees](../docs/guarantees.md) | P1 to P5. The gate reverts gross harm within 30 s | `run.py`, `gate.py`, `storage.py` |
| [Reverts](../docs/reverts.md) | An order reverts without a majority, survives restarts, and is saved later | `reverts.py` |
| [Components](../docs/components.md), [holds](../docs/holds.md) | Components are independent, and requirements hold. Holds and guards work offline | `components.py` |
| [Exports](../docs/exports.md) | Parquet has each report once, with its content, cohort, model and arm. Hourly sums equal the sums of what was sent. An ended window gains nothing | `sums`: node kills, corrupt `.sums` files, a corrupt and an empty disk, a split, and moves behind a cut uplink. libfaketime put a full hour into the run |
| [Stages with labels](../docs/rollouts.md#one-region-first) | A stage adds only matching cohorts, and canaries stay. Labels match once. The last stage has none | `sums`: relabelling after the start, and node faults during each advance |
| [Hooks](../docs/agent.md#hooks) | A withdrawal kills `activate` and its detached child. The watchdog reverts for a dead or frozen agent. A report counts for its `digest` | `hooks`: node faults, agent kills, a freeze and a cut uplink |
| [Site node](../docs/site-node.md) | A command holds the site offline, also a robot that connects later. The hold survives restarts, is reported, and ends with its release | `hooks`: kills of the site node, the agents and the leader |

## Runs

Code still landed during the check, so there are three builds. Writes are confirmed token creations.

| Script, seed | Commit | Reports sent, in gaps | Writes | Result |
|---|---|---|---|---|
| `run.py` 14101 | `81c2e88f` | 117,516, 259 | 2,431 | No violation. The last lease ended after 118.7 s |
| `run.py` 14102 | `5cec0560` | 112,112, 192 | 2,082 | The same |
| `reverts.py` 14201 | `81c2e88f` | 122,510, 679 | 2,180 | No violation |
| `reverts.py` 14202 | `5cec0560` | 116,185, 813 | 1,858 | No violation |
| `gate.py` 14301 | `81c2e88f` | 391,748, 0 | 4,557 | No violation. Last revert 6.7 to 14.3 s after the onset |
| `gate.py` 14302 | `5cec0560` | 398,729, 0 | 4,390 | No violation. 6.4 to 14.5 s |
| `components.py` 14501 | `48c47dca` | 32,315, 556 | 3,510 | No violation in 117 expectations |
| `storage.py` 14601 | `48c47dca` | 64,377, 9 | 2,206 | No violation |
| `sums` 14401 | `48c47dca` | 184,858, 89 | 5,106 | **16 violations, all from the finding below.** No other in 19 hourly exports, 6 filtered exports and 9 stages, with 45 `.sums` files |
| `sums` 14402, one round instead of three | `5cec0560` | 41,235, 6 | 1,520 | **10 violations, all from that finding.** No other in 11 hourly exports, 4 filtered exports and 3 stages, within one hour |
| `hooks` 14701 | `48c47dca` | 12,715, 31 | 2,861 | No violation in 33 expectations. A frozen agent's robot reverted after 119.1 s |
| `hooks` 14702 | `5cec0560` | 12,333, 35 | 2,905 | The same, after 119.3 s |

Four earlier runs, of `fb3bbd3b`, served to develop the scripts:

| Script, seed | Result |
|---|---|
| `sums` 14001 | **Ended early**: Python's `sleep` fails under libfaketime |
| `sums` 14002 | **52,853 violations.** Four are the finding below. The others came from the script, which sent values with more than the [three significant digits](../docs/metrics.md) that are kept. Its corruption test then crashed |
| `hooks` 14011 | **No agent started**: the script omitted the required `safe_stop` hook |
| `hooks` 14012 | **Ended before the site node and the final check**: the tester rebased the checkout in use, and its rebuild failed |

The checkers detected all 32 corruptions of the record of 14401, all 26 of 14402, and all 33 of each complete `hooks` run. The 39 tests of the harness's own checks passed at `fb3bbd3b`.

## Findings

**Product: an offline robot that an import moves to another site stays under its former site until it reconnects**, in rows and in hourly sums.
[Reports](../docs/reports.md#commands) said only that the sums use the cohort that the robot was in when a report ended. In the three moves of 14401, the site changed
35, 37 and 46 s later than for the connected robot of the same import. One window had 6,071 reports for a cohort, and the record allows 3,970 to 4,683.
The sums of both sites together were exact, and an offline move to another task was dated to its import. The manual and the [known issues](../docs/known-issues.md) now state this.
Neither the product nor the check was changed.

## Not checked

S3 and archives; `holds.py`, probes and pins; the site node's detector; `preload` and `safe_stop` hooks; the gate's own advance of a stage with labels, and its statistics;
power loss, full disks and partitions between servers; older releases; large fleets.
