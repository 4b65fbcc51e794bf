# After a stall of the leader, registrations failed for five minutes

**Found by** the project's own measurements: seed 401572 at `8cbf5586`.

**How it showed.** The leader's disk was slow during an upload. Once it had recovered, each new model took 30 s or more to reach a majority, so no rollout could start.

**Cause.** The [fix for a frozen site cache](frozen-cache-delays-each-file.md) skips a stalled server for five minutes, until the others have failed for 13 to 25 s. Controllers used that rule too, but only the leader has a new upload.

**Fix.** A controller or gateway tries a stalled controller last in each round. Robots and site caches keep their rule.

**Test.** `ModelTransferTest.controllerReturnsToAStalledPeerOnceTheOthersLackTheModel`.
