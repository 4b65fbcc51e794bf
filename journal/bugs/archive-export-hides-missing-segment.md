# An export of an archive hid a missing segment

**Found by** a model tester of the operations part.

**How it showed.** Without segment 1, the export exited with 0 and lacked its reports. With a corrupt one, every export failed, whatever its window.

**Cause.** The reader took the files that it found, and verified them before it applied the window.

**Fix.** A missing number or a corrupt file fails exactly the exports whose window can overlap it, by the arrival times of its neighbours. The absence of the oldest or the newest files cannot be detected: an archive can start late, and lags.

**Test.** `ArchiveReaderTest.failsOnlyForWindowsThatCanOverlapAMissingOrCorruptSegment`, `findsMissingSegmentsBetweenAndWithinGenerations`.

**Cost.** An export across deliberately deleted files now fails.
