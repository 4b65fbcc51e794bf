# The count of lost reports is inexact (open after a power loss)

**Found by** the project's own measurements.

No report counts twice, and no confirmed report is lost. A gap is too large or too small in these cases.

| Case | Effect | State |
|---|---|---|
| The disk fails, and the agent restarts | Every report since the failure was in the cluster and in a gap | Fixed: with a failing disk, the cluster's acknowledgement confirms a report |
| A client closes while the agent is frozen | Its reports are stored after all | [The agent deletes that gap](shutdown-loses-last-reports.md) |
| The agent dies between storing a report and confirming it, or a client's queue of 2 MiB overflows | The report was also in a gap | Fixed by a ledger in shared memory |
| The robot loses power, or the client is killed while no agent runs | The unconfirmed reports are in no gap | No fix exists without an fsync for each report: a client that sent ten reports in its last second and one that sent none leave the same disk |

**Fix.** A client sends its id and its count of confirmed reports on each connection. Before a report can leave the agent's process, `ReceiptLedger` writes the client's count and the
report's sequence number to a file in `/dev/shm`. That outlives a killed agent, as the client does, and never waits for a disk. The next agent omits the received reports from the
client's gap, and declares the unsaved sequence numbers as a gap of the dead boot, less those in its spool. The cluster ignores the ones that it has.

| Other option | Why not |
|---|---|
| The client's numbers in the spool | A block is sent while it is written, so the next agent cannot know whether an unwritten one arrived |
| Sending a block only once it is durable | A slow disk would delay reports, and each would need a second frame or wait a second |
| The client's numbers in the partition's log | A cost for every block, and a stored gap would have to be withdrawn when its reports arrive |
| The ledger in the agent's directory | The event loop would wait for a hung disk |
| Telling the client each sequence number | The socket is written by another thread and can be full, so a frame can overtake the notice |

With a real cluster, a Python client and 12 kills within 4 ms of a report that closes a summary, one run each: `9eedafde` counted 704 of 659 reports, and the ledger 664 of 664.
Kills at random times rarely hit that window, and both were exact then.

**Cost.** One write to shared memory for each report, and a file there until the next reboot.

**Failed attempt.** The cluster ignores a gap whose reports it has, so a prototype client declared its gap in the dead agent's boot, after the last confirmed sequence number.
Each row has 12 kills of an agent within 10 ms of a report with an event.

| Gap | Sent | Stored | In gaps | Error |
|---|---|---|---|---|
| As released | 72 | 52 | 45 | 25 too many |
| Prototype, one reporter | 72 | 67 | 5 | None |
| Prototype, two reporters | 132 | 114 | 8 | 10 lost without a gap |

A client cannot know which numbers the agent gave to another one in its last moments, so their gaps overlap. Such a gap can also overtake a spooled report, which the cluster then
drops. A silent loss is worse than an upper bound, so the prototype was discarded.

**Test.** `IdentifiedClientTest`, with two clients and about 40 crashes in each of 8 seeds; `AgentDaemonTest`; `ReportSpoolTest.failingDiskConfirmsOnlyWhatTheClusterHasStored`. The expected failure is
`ReportSpoolTest.reportsOfTheLastSecondBeforeAPowerLossAreStoredOrInAGap`.
