# With hooks, reports after the revert of a frozen agent's watchdog counted for the candidate

**Found by** a model tester of the clients part, from the code.

**How it shows.** In a unit test, an agent is frozen beyond its lease, and its watchdog activates the old model. The reports that wait in the socket count for the candidate once the agent resumes.
The service unit kills an agent after 30 s of a freeze, so this needs another supervisor.

**Cause.** A report has no time and no model. A collision that waited for the agent can be the candidate's, from before the revert, or the old model's, and the agent reads the same line.
Only an unbroken backlog of one lasting connection can be dated, and a restarted program has a new one.

**Fix.** Such a report is [ambiguous](../report-attribution.md), unless it names its model.

**Test.** `HookSwitchTest.reportsAfterTheRevertOfAFrozenAgentsWatchdogAreAmbiguous`.
