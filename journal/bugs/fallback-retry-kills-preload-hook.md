# The retry of a failed fallback killed each preload

**Found by** a model tester of the robot part. A robot whose known-good model failed never got a hotfix whose `preload` needed 12
s.

**Cause.** The retry after 10 s cancelled the running hook.

**Fix.** The retry waits while a hook or a file check runs.

**Test.** `HookSwitchTest`.
