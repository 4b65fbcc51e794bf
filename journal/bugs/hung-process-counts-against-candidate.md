# A control process that hung on the old model counted as a crash of the candidate

**Found by** a model tester of the clients part.

**How it showed.** A process hung before a rollout. After `load_timeout_seconds` its agent reported a crash of the candidate, whose assignment it had never read, and a good model was rolled back.

**Cause.** The load's timeout ran from the assignment. The end of such a process counted against the preload too.

**Fix.** If the robot is `not_reporting` at the assignment, neither counts against the preload until the process sends another request.

**Test.** `SocketControlProcessTest.processThatHungBeforeItsPreloadFailsThatOnlyIfItResumes`.

**Limit.** A hang in the last 10 s before the assignment looks like one in the load. After a process resumes, its load has up to twice the timeout.
