# A refused report left no gap

**Found by** a model tester of the clients part. A report with an interval of 61 s was neither stored nor in a gap.

**Cause.** A client declares unconfirmed reports only on its next connection.

**Fix.** The agent records a gap for a refused report that asks for a confirmation, confirms it, and names the refusal in its
status. That covers released clients too.

**Test.** `AgentDaemonTest`.
