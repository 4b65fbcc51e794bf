# A revoked token could download models and override the restart rule

**Found by** a model tester of the api part.

**Symptom.** A controller that had missed the revocation and had no majority answered both requests with 200.

**Cause.** Neither confirmed the token with a majority. The override and the rejoin cannot.

**Fix.** Backup files are read through the leader after a quorum round; it fetches a file that it lacks from a peer. The override
and the rejoin need a signature by the node authority's key.

**Test.** `ClusterServiceTest.backupFileNeedsAMajorityButNoCopyOnTheLeader` and
`ReplicaRepairsTest.repairsNeedTheAuthoritysSignatureOfTheSameRequest`.

**Cost.** Both commands need the cluster directory, and their API requests a new field. A signature names only the request's path,
and does not expire.
