# A replica discarded its files after 20 s of disk errors

**Found by** the whole-cluster simulation.

**Symptom.** A replica that started during errors of its whole disk renamed its intact files to `discarded-*`. It could not catch up on
that disk, so after the loss of a second disk the partition needed a forced recovery.

**Cause.** Ten failed loads counted as a bad sector, whatever else failed. The eleventh attempt discarded the files without loading them, also if the errors had ended.

**Fix.** A failed load counts only if the same directory then writes, syncs and reads a temporary file four times. So files are discarded only on a disk
on which the new member can catch up at once. Errors that affect only the replica's files for 20 s still look like a bad sector.

**Rejected.** A wait of ten minutes would leave a real bad sector with two copies for that long. Restoring the discarded files later would drop
what the new member has acknowledged.

**Test.** `StorageFailureTest.replicaKeepsItsFilesThroughErrorsOfTheWholeDisk`.
