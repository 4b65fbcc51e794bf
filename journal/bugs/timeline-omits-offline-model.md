# A timeline omitted a model that ran only offline

**Found by** a model tester of the reports part.

**How it showed.** A robot started and left the candidate without a connection. Its timeline had only the old model, and a posted takeover was charged to that.

**Cause.** The status after the reconnection equalled the last entry, so no later change existed that a late report could move.

**Fix.** Late reports split the run that encloses them, and the earlier model resumes after them. See [timeline-ignores-spooled-reports](timeline-ignores-spooled-reports.md).

**Test.** `ModelTimelineTest.hasAModelThatRanOnlyWhileTheRobotWasOffline`.

**Cost.** Feature level 3.
