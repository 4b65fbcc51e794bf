# Assembling a release filled the disk

**Found by** a model tester of the robot part. A release of 60 MiB on a disk of 100 MiB left no free byte, and was never stored.

**Cause.** The downloaded files were copied without a check of the free space.

**Fix.** They are renamed. A file that has a second use is copied, after a check of the reserve.

**Test.** `ModelTransferTest`.
