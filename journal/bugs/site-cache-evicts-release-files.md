# A site cache evicted the files of a large release

**Found by** a model tester of the robot part. Each robot caused another download of a release of 12 files.

**Cause.** The limit of 8 counted files.

**Fix.** The gateway's answer to the access check names the file's release, and the cache counts releases. That also works for
older robots.

**Test.** `ModelTransferTest`, `ModelCacheTest`.

**Cost.** An optional field in `ModelChunk`.
