# The count of lost reports is inexact (open)

**Found by** the project's own measurements.

No report counts twice, and no confirmed report is lost. A gap is too large or too small in these cases.

| Case | Effect | State |
|---|---|---|
| The disk fails, and the agent restarts | Every report since the failure was in the cluster and in a gap | Fixed: with a failing disk, the cluster's acknowledgement confirms a report |
| A client closes while the agent is frozen | Its reports are stored after all | [The agent deletes that gap](shutdown-loses-last-reports.md) |
| The agent dies between storing a report and confirming it, or a client's queue of 2 MiB overflows | The report is also in a gap | Open |
| The robot loses power, or the client is killed while no agent runs | The unconfirmed reports are in no gap | No fix exists without an fsync for each report: a client that sent ten reports in its last second and one that sent none leave the same disk |

**The open case.** Saving each client's report number with the spool was designed and not built. It cannot be exact: a block is sent while it is written, so that a slow disk delays no
report, and the next agent cannot know whether an unwritten block arrived. It also needs a new request at each connection, whose refusal by an earlier agent a client takes for that of
`attach`. It would then not wait for that agent's assignment. An exact count needs the client's numbers in the partition's log.

**Failed attempt.** The cluster ignores a gap whose reports it has, so a prototype client declared its gap in the dead agent's boot, after the last confirmed sequence number.
Each row has 12 kills of an agent within 10 ms of a report with an event.

| Gap | Sent | Stored | In gaps | Error |
|---|---|---|---|---|
| As released | 72 | 52 | 45 | 25 too many |
| Prototype, one reporter | 72 | 67 | 5 | None |
| Prototype, two reporters | 132 | 114 | 8 | 10 lost without a gap |

A client cannot know which numbers the agent gave to another one in its last moments, so their gaps overlap. Such a gap can also overtake a spooled report, which the cluster then
drops. A silent loss is worse than an upper bound, so the prototype was discarded.

**Test.** `ReportSpoolTest.failingDiskConfirmsOnlyWhatTheClusterHasStored`. The expected failures are `clients/python/tests/test_known_issues.py` and
`ReportSpoolTest.reportsOfTheLastSecondBeforeAPowerLossAreStoredOrInAGap`.
