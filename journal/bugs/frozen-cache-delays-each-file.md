# A frozen site cache delayed each file of a release

**Found by** a model tester of the clients part. A robot got 4 of 20 small files in 90 s.

**Cause.** Each file's download began with the first server.

**Fix.** A server that failed after 5 s without progress is tried last for 5 minutes.

**Test.** `ModelTransferTest`.

**Cost.** A robot can bypass a recovered cache for that time.
