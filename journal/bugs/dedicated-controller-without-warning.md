# The status did not name a dedicated controller that the backup lacked

**Found by** a model reviewer, from the code.

**Symptom.** After a restore without the node's log, a controller that had joined after the backup stayed halted, and the status said nothing.

**Cause.** The warning rests on heartbeats, which only gateways and ingest nodes send.

**Fix.** A node with only the controller role sends its address to the other controllers every 2 s while it has no leader.

**Test.** `ControllerRestoreTest.statusPrintsTheCommandThatAddsADedicatedControllerWhichTheBackupLacks`.
