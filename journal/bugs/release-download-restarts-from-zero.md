# A release's download restarted from zero

**Found by** a model tester of the robot part. A restart at 70% deleted the complete and partial files.

**Cause.** They are named by their own digests, which only an active fetch protected.

**Fix.** The files of every release in the directive are retained.

**Test.** `ModelTransferTest`.
