# A file from before a recovery blocked the retention

**Found by** a model tester of the storage part, from the code.

**How it showed.** In a unit test, a replica with such a file deleted only the first expired hour.

**Cause.** Only the file with the lowest number was tested for expiry. A recovery from an empty disk restarts the numbers and the log clock, so an old file had a low number and a late hour.

**Fix.** The first file of every directory is tested. The old files stay until the new numbers and the new clock have passed them.

**Test.** `SegmentStoreTest.fileOfAnEarlierGenerationDoesNotBlockTheRetention`.

**Cost.** None.
