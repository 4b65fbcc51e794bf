# A command succeeded although its result was not written

**Found by** a model tester of the clients part.

**How it showed.** `koru fleet validate FILE --json >/dev/full` exited with 0.

**Cause.** `System.out` swallows write errors.

**Fix.** Every command checks it at the end, prints an error, and exits with 1 unless it has another failure to report.

**Test.** `LauncherIT.failsIfTheResultCannotBeWritten`.
