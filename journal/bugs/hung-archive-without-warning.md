# An archive that hung raised no warning

**Found by** a model tester of the storage part.

**How it showed.** With the file system of the archive frozen, 1 of 31 segments was archived after 150 s, and the status had no warning.

**Cause.** Only an operation that had failed set the problem, and a blocked one never fails.

**Fix.** The archiver reports a problem while an operation has taken over 60 s.

**Test.** `SegmentStoreTest.reportsAnArchiveThatHangs`.

**Cost.** None.
