# A missed grant deadline counted as a crash

**Found by** a model tester of the leads part. An `activate` hook that obeyed the deadline, as the manual asked, rolled back a
model that was never loaded.

**Cause.** No exit code meant that nothing was switched.

**Fix.** Exit code 75 declines the grant, and the agent asks for another. Exit code 1 after the deadline still counts as a
failure: the agent cannot tell it from a model that fails its health check after 2 s, and ignoring those would hide real crashes
from the gate. The reproducer's hook therefore now exits with 75.

**Test.** `HookSwitchTest`.

**Cost.** A hook that checks the deadline must change its exit code.
