# A revoked token could download models and override the restart rule

**Found by** a model tester of the api part.

**Symptom.** A controller that had missed the revocation and had no majority answered both requests with 200.

**Cause.** Neither confirmed the token with a majority. The override and the rejoin cannot wait for a leader.

**Fix.** Backup files are read through the leader after a quorum round; it fetches a file that it lacks from a peer. The override
and the rejoin are served by the most advanced log among a majority of the voters, which has every saved revocation. Without such
a majority they need a signature by the node authority's key. A first version always required the signature, which broke API
clients without need.

**Test.** `ClusterServiceTest.backupFileNeedsAMajorityButNoCopyOnTheLeader` and `ReplicaRepairsTest`.

**Cost.** An optional request field. A signature names only the request's path, and does not expire.
