# A command failed if the reader of its output exited early

**Found by** a model tester of the fixes to reports and commands.

**How it showed.** `koru fleet robots | head -1` printed an error and exited with 1, which fails a script with `pipefail`. No release had this bug.

**Cause.** The check for an unwritten result took a closed pipe for a full disk.

**Fix.** The check ignores a pipe, whose reader has its own exit code.

**Test.** `LauncherIT.succeedsIfTheReaderOfItsPipeHasExited`.
