# An agent exited if it could not open its lock file, or if its disk neither read its state nor wrote

**Found by** a model reviewer, from the code.

**Symptom.** The agent exited at every start. The robot got no rollback, and kept a promoted model that might be revoked.

**Cause.** Without the lock, the agent could not tell whether another one ran. Without its state, it did not know which models were revoked, and
a later write would have replaced the only record of them. An unreadable `data` or `models` directory had the same effect.

**Fix.** The agent locks two files, and skips one that it cannot open. With an unread state it starts out of service, connects, reports `storage_failed`,
confirms nothing and never writes its state. It exits once the disk works, so that the next start reads the state.

**Test.** `AgentDaemonTest.excludesASecondAgentWithAnUnopenableLockFile` and `takesTheRobotOutOfServiceWithAnUnreadableDirectory`, and
`UnreadableFileTest.diskThatFailsEntirelyKeepsItsStateForTheNextStart`.

**Cost.** A disk that fails during the agent's start now stops a robot that would have kept its model.

**Remains.** A disk that returns neither the configuration and the credentials nor their copies. No fix exists: the agent then has no gateway address, no identity
with which to get a rollback, and no hook with which to stop the robot. `AgentDaemonTest.startsWithADiskThatReadsNothing` is the expected failure.
