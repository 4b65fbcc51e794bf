# A JDK update disabled every hook

**Found by** a model tester of the public part. After the update, a rollback neither reverted nor stopped a robot with hooks.

**Cause.** The default launch mechanism runs the JDK's `jspawnhelper` from disk, which refuses a JVM of another version. The agent
also disarmed its watchdog after a failed `activate`.

**Fix.** The agent's JVM options select `FORK`, and the watchdog stays armed until a hook has completed the revert.

**Test.** `AgentIT`.
