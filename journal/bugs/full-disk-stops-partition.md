# A partition in its steady state stopped on a full disk

**Found by** a model tester of the storage part.

**How it showed.** Every snapshot failed, and within two snapshot intervals the partition delivered no counts.

**Cause.** A snapshot first had to write the sealed report segments, which are new files. Log files were also allocated only in part, so a reuse could need new blocks.

**Fix.** A snapshot contains the segments that cannot be written. A log file gets its full size once the log has filled one, and a snapshot file gets room for 25% more. A log write that fails without a free file also starts a snapshot: without that, the test stalled when a long snapshot interval needed more log files than there were.

**Test.** `ReplicaRecoveryTest.continuesOnAFullDiskWithASegmentThatCannotBeWritten`, and `SegmentStoreTest.reusesWholeSegmentsOnAFullDisk` in `koru-consensus`.

**Cost.** Feature level 3. Snapshot files are a quarter larger, and each new log file is written once with zeros.
