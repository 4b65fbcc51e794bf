# Programs of the watchdog's revert ignored SIGTERM

**Found by** a model tester of the robot part. A program that the watchdog's `activate` had started could not be ended by later
hooks, so a recalled model kept running.

**Cause.** The watchdog ignores TERM, INT and HUP, and ignored signals survive `exec`.

**Fix.** The hook's subshell restores them. `setsid` was not used, because it forks under `set -m`. One case of the existing test
required a hook to survive a signal to its own group, which is the bug; it now signals the group once.

That alone failed `tools/robot_check`: a SIGTERM to every process of the service then ended the revert. The watchdog now repeats an
`activate` that one of those signals has ended, up to twice.

**Test.** `HookWatchdogTest`.
