# The log relay lost lines although its reader was healthy

**Found by** a model tester of the public part, with a program that wrote 1,000 lines a second to a log in a regular file.

**Cause.** The relay killed its `cat` every second, which could hold bytes that it had read and not written.

**Fix.** One `tee` copies for the relay's whole life. If input is pending at two samples a second apart, and `tee` has neither run nor been runnable between them, a second process discards the input until
`tee` runs again. The log then says that output was dropped. A copy loop in Bash was rejected, because `read` drops NUL bytes.

**Test.** `AgentProcessTest.readerThatPausesBrieflyGetsAllOutputOfAHook`.

**Cost.** One more process, and a wake-up every second.
