# Retention deleted reports that an unmounted archive lacked

**Found by** a model tester of the public part.

**How it showed.** While its volume was unmounted, the node created the archive again under the mount point. After the retention, 659 of 709 reports were neither in the cluster nor in the mounted archive.

**Cause.** Every access created the directory, and a deletion relied on the memory of a copy that had been made up to a month earlier.

**Fix.** After its first use, the archive needs a marker file and is never created again. The archive is checked again, and refilled, just before expired segments or a departed replica are deleted.

**Test.** `ArchiveDirectoryTest`, `SegmentStoreTest.copiesASegmentAgainIfTheArchiveHasLostItBeforeItExpires`, `ReplicaRecoveryTest.departedNodeChecksTheArchiveAgainBeforeItDeletesItsFiles`.

**Cost.** One more look-up in the archive per segment. An operator who empties the archive must keep the file `koru-archive`.
