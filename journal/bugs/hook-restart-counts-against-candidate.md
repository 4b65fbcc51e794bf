# With hooks, the old program's last events rolled back a good model

**Found by** a model tester of the fixes.

**How it showed.** A hook restarted the robot's program. The old one finished its pick for 2 s, and reported a safety stop as it exited. All six canaries had that stop
under the candidate, which had not started yet, and the gate rolled it back within seconds.

**Cause.** The [first fix for a candidate's early events](activate-hides-critical-event.md) gave reports the new model from the grant deadline, 1 s into the hook.

**Fix.** Before the exit of `activate`, only a restarted program changes the model.

**Test.** `HookSwitchTest.reportsChangeTheirModelOnceTheHookHasReplacedTheProgram`. It replaces the test of the deadline rule.

**Cost.** The earlier bug remains for a reporter whose connection outlasts the switch.
