# A restart lifted the holds that lived in one replica's memory

**Found by** a model reviewer, from the code.

**Symptom.** After a restart of all controllers, or a failover to one that had just restarted, a stage passed that `warning` or `warm_up` had held.
With probes off, a break of 30 s ended the hold of a flood too.

**Cause.** Five inputs of the holds were not saved: the events of `RateWarnings`, the totals of the cohort rule's warnings, floods, the suspicions
that `SuspicionFilter` defers (on the leader only), and the time that late robots' warm-ups excused. Missing evidence counted as no harm.

**Fix.**

| Input | Now |
|---|---|
| Events | A gate that is younger than the window compares the counts since a saved origin (`OriginCounts`) |
| A canary's warning | Saved. A gate without its events keeps it until the canary has worked for the stage's length, and at least 10 minutes |
| A flood | Saved, and kept until the canary has worked for a minute without it |
| Deferred suspicions, excused time | Saved |

A saved warning ends with a probe, and a day later at most if its canary does not work. A dense look that preceded the counts of some partitions is repeated.

**Test.** `RestartedHoldsTest`, which restarts the gate at seeded times under five kinds of harm, and under none.

**Rejected.** Starting the soak again after each restart needs no records, but costs every good rollout up to 48 h per upgrade.

**Cost.** A step in the log when a warning begins or ends. The three records are new keys, which earlier releases keep and ignore, so they need no feature level.
