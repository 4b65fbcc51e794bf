# A step of a robot's wall clock hid its spooled critical events

**Found by** a model tester of the reports part.

**Symptom.** The agent restarted after a forward step. Its safety stop was dated before the rollout, and rolled nothing back.

**Cause.** `DiskStorage` dated an earlier run's reports by the wall clock, and `CriticalEvents` trusted that age.

**Fix.** A spool record also has the kernel's boot id and its time on the boot clock, which date it unless the robot has rebooted. The first rollout of a model has no start boundary.

**Test.** `SpoolClockTest`, `GateClockTest.firstRolloutOfAModelCountsAnEventOfAnyAge`.

**Cost.** About 45 bytes per record of the spool file. Older agents ignore the fields.
