# With hooks, a collision in a restarted candidate's first report counted for the old model

**Found by** a model tester of the fixes.

**How it showed.** A hook restarted the robot's program, whose first report had a collision. It was stored under the old model if the program reported every 3 s, if it waited for each confirmation,
or if the hook then failed. `8cbf5586` stored it under the candidate.

**Cause.** The [fix for exit handlers](exit-handler-counts-against-candidate.md) gave a deferred report the old model after 2.5 s, and at any failure of the hook.

**Fix.** A report waits for its interval plus 1.5 s, up to 9 s, unless a confirmation is due. A connection that is open when the hook fails belongs to the new program.

**Test.** `HookSwitchTest.firstReportOfAProgramWithALongIntervalWaitsForItsSecond` and `reportsReturnToTheOldModelIfTheHookFailsOrDeclinesAfterARestart`.

**Second fix.** A program that waits for its first confirmation, or exits after its first report, sends the same as an exit handler. So does one whose second report misses the deferral.
A confirmed report is on disk with its model, so the agent cannot decide later. The earlier rule was worse: it charged an exit handler's stop to the candidate in every rollout.
Such a report is now [ambiguous](../report-attribution.md), unless it names its model (`HookSwitchTest.firstReportOfAProgramThatAwaitsConfirmationsIsAmbiguous`).
