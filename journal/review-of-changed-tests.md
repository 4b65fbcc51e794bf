# Review of hooks, new commands and changed tests

The reviewer is a model that wrote none of Koru's code. It ran `8604089c` with one node and real agents, and compared the tests only by reading.

## Hooks

Each `activate` started a switch program in the foreground, and through `tmux`, `nohup`, `start-stop-daemon`, `env -i setsid -f`, Python's `Popen` and `flock timeout`.
The programs waited for a file, which was created after `rollback --wait` had exited with 0. Each case ran once unless stated.

| Case | Result |
|---|---|
| The hook times out, exits with 1, or is superseded by the rollback | No program switched |
| SIGKILL to the agent, or to its process group, and a restart | No program switched |
| The watchdog's hook times out, or a new agent starts during it | No program switched |
| The earlier reproducer with uutils' `timeout` | Passes |
| SIGKILL to the agent and its Bash processes, and a restart (two runs) | **All seven programs activated the rolled-back model.** `agent status` showed `normal` and the known-good model |
| SIGKILL to the hook's outermost `koru-hook` process, or to all four, while the agent runs | **All seven programs activated the rolled-back model** |

The agent finds a run id only through a live supervisor. It could save the id, and kill by it when a supervisor dies from a signal, and at start-up. That has [since been done](bugs/uutils-hook-timeout.md).

## New commands

| Feature | Result |
|---|---|
| `rollout report`, `verify-report` | Six altered files and a wrong key were refused, OpenSSL verified the signature, and HTML in reasons was escaped. **A `robot release` is missing from the report.** **`--signing-key` refuses the output of `openssl ecparam -genkey`** |
| Tokens with `--component` | Pause, rollback, recall, pin, approval and release in another component were refused, as was an import. **Queueing and dequeueing in its own were refused too**: `ComponentScope` has no case for `CHANGE_QUEUE` |
| `approver` | Approves and reads a rollout. A rollback, release or dequeue is refused |
| `--queue` as an admin | Started after the rollback of the active rollout. An entry whose model was recalled showed the reason, and the next one started |
| `robot release` | Ended only the named model's hold. An unknown robot, site or model is refused |

## Tests that are still weaker

| Test | Than at | Difference |
|---|---|---|
| `WatchEscapesTest` | `9eedafde` | The washout after a failover is tested only with sequential probes off, which is not the default. The other two cases are restored |
| `PreemptedProbeTest` | `9eedafde` | One case starts 10 minutes later, so a pooled probe of a newer model is untested. A return in the set-up may take 10 minutes instead of 100 s |
| `GrossHarmConfirmationTest`, `InterruptedConfirmationTest` | `9eedafde` | A return in the set-up may take 2 minutes instead of 40 s. The final assertions are as strict |
| `upgrade.py` | `9eedafde` | Agents older than `9eedafde` obey one rollback, and are then upgraded. They miss the rolling upgrade and the last rollout. `first_release_rollbacks.py` is deleted. The changelog withdraws that support |
| `ObeyedHolds` | `d8c0ea1f` | One new exemption: a return after a release needs no grant if the model is a probe's old model. P2 says both that such a revert needs none, and that a return needs one. It is stricter about detours and the time of a hold |

## Stops that requirements force

`CompatibleModels` is stricter than at `d8c0ea1f`, which discarded both rules in these seeds. `9eedafde` had no requirements. Both exemptions were added after seeds had failed, and each has a unit test with negative cases.

| Exemption | Judgement |
|---|---|
| `46757c1f`: a dependent has only been assigned an incompatible model | **It excused a bug**, which has [since been fixed](component-blame.md#the-seeded-simulation). That failed 4 of 24 seeds. The exemption was limited to 5 s, and to assignments of the last 5 s |
| `0dd90a0f`: every fallback is incompatible | A legitimate stop. But any earlier order for the model counts, and the stop's length is not bounded |
| A dependent's running or known-good model is incompatible | Excuses a switch to any unrevoked model, and a stop although a compatible fallback exists |

## Tests that are as strict or stricter

| Test | Verdict |
|---|---|
| `ExperimentSchedulerTest` | As strict as `ProbesTest` of `9eedafde`: the notes, the page, the clear within 10 minutes, and the first probe's scope. The 50 cohorts are now a holdout instead of a second probe, within the same 2 hours |
| `AlarmDelegationTest`, `ReportSpoolTest`, `FrozenProbeTest`, `StaleProbeTest` | The limits of `9eedafde` |
| `WatchEvidenceTest`, `SiteOutageRun`, `test_site_node.py`, `HookSwitchTest`, `ModelTimelineTest` | Repaired |
| `CountingTest` | The former assertion holds with late counting off. With it on, the first probes' scopes are checked, and a good model's replay must start none |
| `FaultSchedule`, `SeedRun`, `DecidedModels`, `FencedActivations` | Stricter than at `d8c0ea1f`: partitions, another component's harm and pins excuse less or nothing |
| `components.py`, `critical_events.py`, `CriticalEventsIT` | Stricter: the default guards are on |
| `cluster.py`, `harness.py`, `robot.py`, `critical_events.py` | The checks of `9eedafde` |
| `exports.py` | The same by default. Only `region_cluster.py` passes `infer_gaps=False` |
| `LocalGuardsTest`, `StoppedPeriodTest`, `ComponentCommandsIT` | New expected values for changed features, as exact as before |

`watch.test.js` and `dashboard-actions.test.js` keep their longer waits, with the same tolerances. Two scenarios in `scenarios/gate/outage` are shorter, and no test uses them.

## Promises

`docs/guarantees.md` and `docs/reverts.md` weaken no promise for supported programs since `9eedafde`. They add holds, pins and emergency keys as causes of a switch or an order.
The deleted limits concern older programs. One of them became worse, as the changelog says: a second rollback in a row stops a robot whose agent is 0.1.0.

## Changes since `cb05de8f`

A second reviewer, also a model that wrote none of the changes, read every change to an existing test, checker, scenario, mutation and script. It ran none of them.

The first three rows broke the rule that a failing test keeps its workload and seed. Four rows have since been [restored](#restored).

| Weaker | Commit | Difference |
|---|---|---|
| `SeedRun` | `50063644` | After seeds 41 and 65 failed, runs with several components end all harm before their last rollouts. So nothing requires a good model's promotion beside a promoted bad one. The operator could have recalled that model instead |
| `ComponentsIT` | `5124f6f8` | After offset 171 failed, it skips seeds until 4 or 5 of 9 canaries are shared. The assertions are the same, and the excluded case is a known issue without a test |
| `WatchEvidenceTest` | `4e1983bc` | The test of an unaffected metric's ratio runs with probes off, which is not the default. Its seeds and tolerances are the same |
| `DecidedModels` | `875e8db3` | Two more excuses for a moved robot's stop, after seed 4610464 failed. Both are narrow, and have a unit test with a negative case |
| `CohortAssignment` | `b380440c` | A probe that ends in a freeze window excuses the old model for the rest of the rollout, also after the window. No seed needed that |
| `ExactTimelines` | `b380440c` | Any model is accepted between a disk failure without stored summaries and a crash. That is a known issue, but no seed needed the exemption |
| `LargeGatewayTest` | `d3a176e5` | An order's settlement may take about 3 s instead of 165 ms, as the gateway now spreads it. Its arrival on the standby is no longer asserted |
| `ReportExportTest` | `ee000255` | One segment's sums no longer take several pages, so that assertion is gone. `StoredSumsTest` covers a page's deadline, but nothing covers its limit of 10,000 sums |

| As strict or stricter | Verdict |
|---|---|
| `watch.test.js` (`fb3bbd3b`) | The same tolerances, against the scenario's true rate instead of the gate's own baseline |
| `CompatibleModels` | Stricter: the exemption of `46757c1f` is gone |
| `SeedRun`, otherwise | Stricter: labeled stages, scoped tokens, exposure and rollout exports |
| `FloodEvidenceTest` | Stricter: two expected failures must now pass |
| `a50953e9`, `3c680a31`, `7db97922` | They change no existing test |
| `DownloadWindowTest` | The same limits, and two more cases. Its link now has handshakes, and spreads background downloads over 10 s as the agent does |
| `HookRunnerTest`, `HookWatchdogTest` | The detached process still has one marker, now the run id, because the supervisor id is gone |
| `MovedRobotTest`, `SplitStateTest` | The same cohorts, read from the reports instead of their sums. `ReportExportTest` checks sums across moves |
| `component-scope.patch`, `.ci/checks/s3`, `.ci/checks/uutils`, the other tests | New cases, or adapted to changed signatures and output |

No existing scenario or script under `tools/` changed, and 7 is the only new feature level.
No promise became weaker. P2 now says that a return from a hold needs no grant if it is itself a revert, which `ObeyedHolds` already allowed.
In the largest fleets, `rollback --wait` returns up to 12 s after the reverts, and a standby gets its order up to 250 ms later. P4 keeps its 30 s.

### Restored

| Test | Now |
|---|---|
| `CohortAssignment`, `ExactTimelines` | Both exemptions are reverted, with their unit tests. A seed that reaches either case fails |
| `SeedRun` | Bad models keep their harm. Before the last rollouts of several components, the operator rolls back each promoted bad model, and every robot must confirm that within 60 s. Still nothing requires a good model's promotion beside a promoted bad one |
| `ReportExportTest` | Unchanged, but `StoredSumsTest` now requires a second page for more than 10,000 sums, and the same totals as the reports |

With these changes, seeds 1 to 100 passed in one run, with 2,615 faults and 142 probes. Seeds 30118 and 73001527 passed too.

The reviewer read these changes and the others up to `a17cca93`. None weakens a further test.
