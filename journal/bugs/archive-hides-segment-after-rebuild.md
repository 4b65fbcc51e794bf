# An export of an archive hides the missing first segments of a rebuilt partition

**Found by** a model tester of the operator's tools.

**How it shows.** A cluster was rebuilt with the same archive, which then lost segment 0 of the new generation. The export exited with 0, with 203 instead of 322 reports.

**Cause.** A rebuilt partition numbers its segments from 0 again, and a recovered one continues from its survivor's number. `ArchiveGapChecker` cannot tell the two apart,
so it accepts any first number up to the earlier generations' last one plus 1.

**Open; no fix was tried.** A segment would have to record the number with which its generation began, which changes the stored format.

**Test.** `ArchiveReaderTest.findsTheMissingFirstSegmentOfARebuiltPartition`, expected to fail. It will need that field in its set-up.
