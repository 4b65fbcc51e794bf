# A report with a long interval backdated others

**Found by** a model tester of the reports part. A second client's 30 s report made timely reports 30 s too old.

**Cause.** A block dates its reports backwards by their intervals, and took any report.

**Fix.** A report that does not start within 500 ms of the previous end opens a new block.

**Test.** `ReportCollectorTest`.
