# The previous agent's watchdog activated a revoked model

**Found by** a model tester of the robot part. A new agent confirmed a rollback, and then the slow hook of the killed agent's
watchdog completed.

**Cause.** Hooks outlive their agent, and the next one knew nothing of them. A resumed agent also killed its own watchdog without
that watchdog's hook.

**Fix.** An agent finds its predecessor's hooks and watchdog in `/proc`, by working directory and command line, and kills their
trees just before its first switch. A lock file was rejected: programs that hooks start would inherit it. An agent that has passed
its watchdog's deadline kills that tree too, and switches again. An `activate` that a safe stop overlapped is repeated; killing it
instead would never let a hook of over 20 s complete.

**Test.** `HookSwitchTest`, which also runs hooks that fail, hang and outlive their agent at random.

**A second form.** A hook was not recognized if `agent.yaml` had changed its command meanwhile. A hook's environment now has a hash of its command line, which does not match that of a program that inherits it.
`HookRunnerTest.findsAHookThatIsNoLongerConfiguredButNotTheProgramsThatItStarts` shows it. The hook of an earlier release lacks the hash.
