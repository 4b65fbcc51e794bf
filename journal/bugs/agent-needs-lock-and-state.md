# An agent exits if it cannot open its lock file, or if its disk neither reads nor writes (open)

**Found by** a model reviewer, from the code.

**Symptom.** The agent exits, and its service restarts it until the disk works. The robot gets no rollback meanwhile, and its control process leaves any candidate.

**Why it remains.** Without the lock, the agent cannot tell whether another one runs, and two would run conflicting hooks. Without its
state, it does not know which models are revoked, and a later write would replace the only record of them. No alternative was built.

A read-only or full disk, and any other single unreadable file, do not stop the agent.

**Test.** `AgentDaemonTest.startsWithAnUnopenableLockFile`, an expected failure. The failed disk has none.
