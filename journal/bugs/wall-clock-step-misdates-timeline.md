# A wall clock step across a robot's reboot misdates its timeline

**Found by** a model tester of the reports part, from the code.

**How it showed.** In a unit test, spooled reports of an earlier boot that were dated too early put their model into the timeline before the robot had it.

**Cause.** After a reboot only the robot's wall clock dates its spool, and the timeline takes each report's model at that time.

**Open.** Ignoring reports that precede their boot's last contact was considered and not built. That contact is on the log clock, which stands still while all replicas are down, so the rule would also drop the true reports of such an outage.

**Test.** `ModelTimelineTest.misdatedReportsOfAnEarlierBootChangeNoEarlierPeriod` is expected to fail.
