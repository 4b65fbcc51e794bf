# A summary with over 64 names lost critical events

**Found by** a model tester of the reports part. The gate saw 1 or 2 of 10 collisions.

**Cause.** The summary discarded its readings when the names overflowed, and still covered their reports.

**Fix.** It closes before such a report. Above eight such summaries a second, it instead keeps the counters above zero, and closes
only if those do not fit.

**Test.** `ReportCollectorTest`.

**Cost.** Such robots send more summaries. Above that rate the gate gets only part of their measured values.
