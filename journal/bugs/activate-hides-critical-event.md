# With hooks, the candidate's events before the exit of `activate` counted for the old model

**Found by** a model tester of the clients part.

**How it showed.** A hook restarted the robot's program and watched it for 8 s. The candidate's collision after 3 s was stored under the old model.

**Cause.** Reports changed their model only when the hook had exited.

**Fix.** A switch must start by its grant deadline, so reports count under the new model from then. The status still waits for exit code 0.

**Rejected.** Doing so for every hook. One that waits for a safe point and then declines would have the old model's work count for the candidate, in attempt after attempt.
So the rule ends with a hook's first decline. Moving only reports with events would give the candidate events without working time.

**Test.** `HookSwitchTest.switchHasStartedAtItsGrantDeadlineUnlessTheHookDeclinesGrants`.

**Cost.** The first declined attempt after a start of the agent counts up to `timeout_seconds` of the old model for the candidate. Events that a restart itself causes count for the candidate.
