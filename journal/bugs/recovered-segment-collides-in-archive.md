# A recovered segment counted as archived because another had its id

**Found by** a model tester of the operations part, from the code.

**How it showed.** In a unit test, the archive had different rows under the id of a local segment, which was never copied.

**Cause.** A forced recovery commits the entries of the survivor under their old generation, although the lost majority may have replaced them.

**Fix.** The archiver compares the rows, and stores a different segment in a directory with the prefix `recovered-`. An export omits the duplicates.

**Test.** `SegmentStoreTest.archivesASegmentBesideADifferentOneWithTheSameId`.

**Cost.** None.
