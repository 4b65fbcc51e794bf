# A blocked standard error froze the agent

**Found by** a model tester of the public part. A recall did not reach the robot.

**Cause.** The event loop wrote to the pipe.

**Fix.** Agents, site caches and servers log through `LogQueue`. The lease watchdog logs in the background.

**Test.** `AgentProcessTest`, `LogQueueTest`.

**Cost.** Lines beyond 256 KiB are dropped, and SIGKILL can lose the last ones. A hook that writes to the blocked pipe still
blocks until its timeout: programs that it starts outlive the agent, so it cannot get a pipe to the agent.
