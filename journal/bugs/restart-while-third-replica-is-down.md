# Two of three replicas stop if one of them restarts (open)

**Found by** the project's own measurements.

**Symptom.** Replica A is down, and B restarts with its disk intact. B and C elect no leader until A returns or an operator overrides the restart rule.

**Cause.** B cannot show that its disk is not an older copy.

**Fix.** None exists that keeps the other promises. Suppose that a protocol lets any two connected replicas that have not restarted commit, and survives one older disk.
Take any moment at which A is silent, and B and C have equal logs. Let B's disk at that moment be D.

| | Run 1 | Run 2 |
|---|---|---|
| A | Has crashed | Was only cut off. It reaches B again, while C is cut off from both |
| Then | B stops | A and B commit an entry, as they must. A crashes, and B stops |
| B starts | With its disk, D | With a copy of D |

In both runs, C hears nothing from B for the same time, and B starts with the same bytes. B and C are therefore in the same states, and act alike. If they elect a leader in
run 1, they do so in run 2, and lose a committed entry. Clocks do not help, because run 2 fits into any restart that lasts longer than an election and a commit. A mark of a clean
shutdown is copied with D, and [memory outside the disk](../restart-proof.md) is restored with a machine's image.

Only giving up one of the two suppositions helps. Trusting the disk is the override. Demoting a silent A, or having B promise C to ignore it, rules out run 2, but stops the
group in that run instead: a cut that moves from A to C then needs an operator, although no disk was in doubt. With the demotion, the loss of either remaining disk also needs a
forced recovery. We built neither. Five controllers avoid the case.

**Test.** `RestartRuleTest.oldOrEmptyDiskCannotElectLeaderWithoutCommittedEntry` is run 2. Expected to fail: `ConsensusKnownIssuesTest`, which is run 1.
