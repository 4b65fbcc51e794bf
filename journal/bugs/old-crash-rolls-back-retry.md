# A saved crash signal rolled back a later retry

**Found by** a model tester of the fixes. A canary crashed without a link and was switched off. After a rollback and a retry it
started again, and the retry was rolled back for that crash.

**Cause.** The fix of agent-restart-loses-crash repeated a saved signal with the age 0, so the gate dated it to its arrival.

**Fix.** The state file dates the signals as the spool dates reports, and a repeated signal carries its age. Over 60 s old, it
counts only as a critical event of the rollout in which it occurred.

**Test.** `StatusCauseTest.repeatedCrashKeepsItsAgeAcrossRestarts`, `SpoolClockTest`.

**Cost.** One field in the agent's state.

**Still open.** A crash still counts against a retry in two cases. The partition dates one that is under 60 s old to its arrival.
A signal of the current boot has the age 0, which lets the crash rule see it after an outage of any length.
