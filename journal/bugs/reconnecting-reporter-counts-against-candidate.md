# With hooks, a reporter with one connection for each report looked like a restarted program

**Found by** a model tester of the clients part.

**How it showed.** The reporter kept each connection open for a second. The old model's collision during `activate` counted for the candidate, and rolled it back.

**Cause.** The close of any reporter's connection was taken for the exit of the old program.

**Fix.** Only a connection with several reports shows that. The [rule for new connections](exit-handler-counts-against-candidate.md) alone would still have taken the one that is open at the hook's exit.

**Test.** `HookSwitchTest.reporterWithOneConnectionForEachReportShowsNoRestart`.

**Cost.** The restart of a program that had sent one report is not seen.
