# Reports after a resume were dated to the start of the pause

**Found by** a model tester of the reports part. After a pause of both processes, two seconds of new reports were 30 s too old and
flagged late.

**Cause.** Every report just after a pause was assumed to have waited in the socket.

**Fix.** A report is backdated only if it was read together with at least 1.5 s of other reports.

**Test.** `ReportClockTest`.

**Cost.** A smaller backlog is dated to the resume.
