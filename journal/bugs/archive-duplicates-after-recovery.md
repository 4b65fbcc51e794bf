# An archive export had reports twice after a forced recovery

**Found by** a model tester of the operator part.

**How it showed.** 240 reports appeared twice in `report export --archive`.

**Cause.** The survivor sealed its open segment again in the new generation, and the reader concatenated all generations.

**Fix.** If a partition has several generations in the archive, the reader omits rows whose robot, boot and sequence number it has seen. A report that a robot sent again after the recovery has two arrival times, so two exports of different windows can each have it.

**Test.** `ArchiveReaderTest.readsEachReportOnceIfTwoGenerationsHaveIt`.

**Cost.** Such an export keeps the sequence ranges of each boot, and each posted incident, in memory.
