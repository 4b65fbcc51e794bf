# A gap made a critical event count twice

**Found by** model testers of the reports and the robot part. One safety stop caused a rollback at a count of 2.

**Cause.** The open summary's range covered the gap instead of the reports after it.

**Fix.** A gap closes the summary.

**Test.** `ReportCollectorTest`.
