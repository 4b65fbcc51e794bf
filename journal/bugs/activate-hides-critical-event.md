# With hooks, the candidate's events before the exit of `activate` counted for the old model

**Found by** a model tester of the clients part.

**How it showed.** A hook restarted the robot's program and watched it for 8 s. The candidate's collision after 3 s was stored under the old model.

**Cause.** Reports changed their model only when the hook had exited.

**Fix.** Reports count under the new model once the hook has replaced the program: a connection that reported before the hook has closed, and a new one [keeps reporting](exit-handler-counts-against-candidate.md).
The status still waits for exit code 0.

**Test.** `HookSwitchTest.reportsChangeTheirModelOnceTheHookHasReplacedTheProgram`.

**Failed attempt.** Counting reports under the new model from the grant deadline [rolled back good models](hook-restart-counts-against-candidate.md).
Moving only reports with events would do the same.

**Second fix.** If the reporting connection outlasted the switch, or each report had its own, events before the exit of `activate` still counted for the old model. An event 3 s into the hook
can be the old program's stop or the candidate's collision, and the agent sees the same lines in both cases. Such reports are now [ambiguous](../report-attribution.md), unless they name their model
(`HookSwitchTest.reportsOfALastingConnectionAreAmbiguousDuringTheHook`).
