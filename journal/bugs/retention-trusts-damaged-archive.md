# Retention deleted the last intact copy of a damaged archived segment

**Found by** a model tester of the operations part.

**How it showed.** An archived file was truncated. At its expiry the node deleted its own copy, and 90 acknowledged reports were lost.

**Cause.** The check before a deletion tested only that the archived file existed.

**Fix.** That check, and the first one after a write, compare the archived file with the local one, and replace a damaged one. If both are damaged, the node keeps its file.

**Test.** `SegmentStoreTest.repairsADamagedArchivedFileBeforeItsSegmentExpires`, `keepsACorruptExpiredFileWhileItsArchivedCopyIsCorruptToo`.

**Cost.** Each replica reads each archived file up to twice, and a departing replica reads all of its files there. Not measured.
