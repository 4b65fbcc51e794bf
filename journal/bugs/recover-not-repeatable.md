# An interrupted `cluster recover` could not be repeated

**Found by** a model tester of the operator part.

**Symptom.** After a full disk or a kill during the new snapshot, the node had no replica. Starting it and recovering again
overwrote both remaining copies of the state.

**Cause.** The old files were renamed before their replacement was durable, each discard replaced the previous one, and the backup
file was written before the state was validated.

**Fix.** The new replica is first written to a subdirectory, whose metadata file is the commit point. Any later command or start
finishes the installation. Discarded sets are numbered and never deleted. An empty log is refused before anything is written. A
recovery selects a generation above the stored one, so it can be repeated within a second.

**Test.** `GroupAdminTest.restoreThatIsInterruptedAtAnyWriteLeavesTheOldOrTheNewState` and `ControllerRestoreTest` fail every
write in turn.

**Cost.** A restore writes its snapshot twice. Discarded files use space until an operator deletes them.
