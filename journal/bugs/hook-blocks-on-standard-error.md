# A hook that wrote to a blocked standard error timed out

**Found by** a model reviewer, from the code.

**Symptom.** While nothing read the agent's log, a hook that logs could neither switch, revert nor stop the robot, and its timeout counted as a crash.

**Cause.** Hooks inherited the agent's standard error.

| Option | Result |
|---|---|
| A pipe to the agent | A program that a hook has started would get SIGPIPE when the agent restarts |
| A file | A full or hung disk would fail the revert's hook |
| A relay with non-blocking writes | Lost 1% to 4% of a burst although the reader was healthy |
| A relay that copies for one second at a time | Lost nothing of a 10 MB burst, and starts no process while it is idle |

**Fix.** The last option. The relay ignores termination signals, and exits after the last program that writes to it.

**Test.** `AgentProcessTest.hookThatLogsCompletesWhileNothingReadsTheLog`, `programThatAHookStartedLogsAfterTheAgentHasDied`.

**Cost.** One more shell for an agent with hooks, and four short processes for each second with output. Output that waits for its reader at the end of such a second is lost.
