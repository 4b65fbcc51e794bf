# A failed `safe_stop` counted as a stop

**Found by** a model tester of the robot part. After the recall of a robot's last model, one failure of the hook left the model
running while the cluster showed a stopped robot.

**Cause.** The switch to no model was announced without a hook, and the result of `safe_stop` was discarded.

**Fix.** `safe_stop` is the hook of that switch, and only exit code 0 completes it. `SafeStopHook` repeats a failed run every 2 s,
also next to an attached process. The watchdog tries three times.

**Test.** `HookSwitchTest`.

**Cost.** The unit's stop timeout rose from 60 to 90 s.
