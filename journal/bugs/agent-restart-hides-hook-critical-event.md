# With hooks, a restarted agent stored the candidate's events under the old model

**Found by** a model tester of the clients part.

**How it showed.** A canary's agent was killed and restarted during a task, for whose end `activate` waited. The candidate's collision in that task was stored under the old model, and rolled nothing back.

**Cause.** A new agent gave its reports the known-good model, although no revert had ended.

**Fix.** If the predecessor's watchdog or hook still runs at the start, reports have the saved running model until those exit, the new agent's first switch ends, or it stops the robot.

**Test.** `SummaryTest.reportsOfARestartedAgentHaveTheCandidateWhileItsRevertRuns`, `HookSwitchTest.reportsHaveThePreviousAgentsModelUntilItsWatchdogHasReverted`.

**Cost.** If a hook keeps running after it has started the old model, that model's events count for the candidate until the new agent's hook exits. The agent
[cannot see the moment of such a switch](activate-hides-critical-event.md).
A model tester of the fixes thus rolled back a good model, with a hook that restarts the program and watches it for 12 s. The new agent sees one connection, as with a hook that waits for a task.
Such reports are now [ambiguous](../report-attribution.md), unless they name their model (`HookSwitchTest.reportsOfARestartedAgentAreAmbiguousUntilTheRevertEnds`).
