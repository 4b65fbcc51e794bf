# Restarted controllers resumed a superseded generation

**Found by** a model tester of the operations part.

**Symptom.** After the restored node had lost its disk, the halted controllers restarted, elected a leader and confirmed a
revocation that every gateway ignored.

**Cause.** The halt was only in memory, and nothing compared the log with the stamps in the heartbeats.

**Fix.** The superseding generation is stored in the replica's metadata, and a later recovery selects a higher one. Controllers
that never heard of the restore refuse changes other than reverts while a heartbeat has a later generation. They do not halt for
it, because a copy of a node can send one. The status names `cluster recover` in both cases.

**Test.** `GroupAdminTest.supersededMajorityStaysHaltedAcrossRestarts` and
`ControllerRestoreTest.controllersThatMissedARestoreRefuseChangesWhichGatewaysWouldIgnore`.

**Cost.** An optional field in the metadata file.
