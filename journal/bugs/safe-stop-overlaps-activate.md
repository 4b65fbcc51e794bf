# An activation overlapped a slow safe stop

**Found by** a model tester of the clients part. The stop ended last, and the stopped robot was shown as `normal`.

**Cause.** The agent did not track its `safe_stop` hook.

**Fix.** `activate` waits for a running `safe_stop`, and is repeated if one starts meanwhile.

**Test.** `HookSwitchTest`.
