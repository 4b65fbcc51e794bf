# A rollback ran the fallback's files for the robot's former hardware

**Found by** a model tester of the clients part.

**Symptom.** After a change of the revision, a control process with a safe point every 8 s returned to the copy that it had retained.

**Cause.** The agent withdrew the retained model, replaced its files and named it again before the control process had read either
assignment.

**Fix.** The agent no longer has a model retained whose files it has replaced in this run.

**Test.** `KnownGoodVerificationTest.fallbackWhoseFilesWereReplacedIsNotRetained`.

**Cost.** Such a robot's rollback includes a load.
