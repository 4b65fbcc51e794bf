# Hooks inherited the agent's systemd notification socket

**Found by** a model reviewer, from the code.

**Symptom.** A program such as Podman could have named itself the unit's main process. That was not run.

**Cause.** Hooks got the whole environment.

**Fix.** They get neither `NOTIFY_SOCKET` nor the watchdog variables.

**Test.** `HookRunnerTest`.
