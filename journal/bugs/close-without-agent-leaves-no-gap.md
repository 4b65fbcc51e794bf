# A client that closed while no agent ran declared no gap

**Found by** a model reviewer, from the code.

**Symptom.** Its unconfirmed reports were missing from the totals without a trace.

**Cause.** The count existed only in the client's memory.

**Fix.** The client creates an empty file whose name is the numbered gap, in a directory that the agent opens to its group. The next agent
spools the gap and deletes the file.

**Test.** `AgentDaemonTest.spoolsTheGapOfAClientThatClosedWhileNoAgentRan`, and `test_close_without_an_agent_leaves_its_gap_in_a_file` of
both clients.
