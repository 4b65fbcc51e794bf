# A frozen site cache delayed each file of a release

**Found by** a model tester of the clients part. A robot got 4 of 20 small files in 90 s.

**Cause.** Each file's download began with the first server.

**Fix.** A server that failed after 5 s without progress is skipped for 5 minutes, unless the others keep failing.
Trying it last was not enough: a gateway refuses the first request for each file, so the robot still had only 7 of 20 after 90 s.

**Test.** `ModelTransferTest`.

**Cost.** A robot can bypass a recovered cache for that time.
