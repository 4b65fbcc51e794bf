# An ordinary shutdown lost a robot's last reports, without a gap

**Found by** a model tester of the clients part.

**How it showed.** The agent and the control process got SIGTERM together. Six of six shutdowns lost the last report, and the totals had no gap.

**Cause.** A stopping agent read and discarded requests, and kept its connections open. A closing client took a written report for a saved one.

**Fix.** A client's close waits within its 2 s for the confirmation, and leaves a gap file for the rest. A stopping agent spools reports until it closes its
connections. An agent that was only frozen deletes the gap file once it has saved the reports, so that they do not count twice.

**Test.** `test_close_leaves_a_gap_for_what_an_exiting_agent_did_not_save`, its C version, and `AgentDaemonTest.closesItsConnectionsWhenItStops` and `deletesTheGapFileOfAClientWhoseReportsItHasSaved`.

**Cost.** A close waits for one fsync. An agent of an earlier release does not delete the file, so its gap is too large after a freeze.

**Regression.** An agent that resumed with its second scan of the gap files due read the file before the waiting reports, and counted 563 of 700 also as a gap. That scan
now takes only the files that still exist 10 s later (`GapFilesTest`).
