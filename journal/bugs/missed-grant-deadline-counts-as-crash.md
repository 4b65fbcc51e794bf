# A missed grant deadline counted as a crash

**Found by** a model tester of the leads part. An `activate` hook that obeyed the deadline, as the manual asked, rolled back a
model that was never loaded.

**Cause.** No exit code meant that nothing was switched.

**Fix.** Exit code 75 declines the grant, and the agent asks for another. Exit code 1 after the deadline still counts as a
failure: the agent cannot tell it from a model that fails its health check after 2 s, and ignoring those would hide real crashes
from the gate. The reproducer's hook therefore now exits with 75.

**Rejected rules.** A second model tester looked for a rule that covers a hook that still exits with 1. The agent's log now names
the remedy instead.

- Ignoring late failures: an early stage passes with half of the canary robots on the candidate, so a model that cannot start on one hardware revision would pass.
- Counting only the Nth late failure: a hook that usually misses the deadline still rolls back a good model, only later, and a crashing one runs N times.
- Repeating the hook for the known-good model as a control: the next safe point is independent of the last, so one control only halves the false crashes, and more delay every real one.

**Test.** `HookSwitchTest`. Its `hookThatExitsWithOneAfterTheGrantDeadlineIsNoFailure` is expected to fail.

**Cost.** A hook that checks the deadline must change its exit code.
