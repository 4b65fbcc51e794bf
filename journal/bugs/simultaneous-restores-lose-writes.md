# The loser of two restores loses what it confirmed (open)

**Found by** a model reviewer, from the code.

**Symptom.** A backup is restored on two nodes. The one with the earlier generation starts first and confirms writes. When the other starts, the first halts, and only its revocations return.

**Cause.** Each restore makes its node the only voter, and the later generation supersedes the earlier.

**Fix.** None is possible. The first node cannot wait for the second, which looks like one that is lost for good. The second cannot yield to a running cluster that has
confirmed writes since its backup, because replacing such a cluster is what a restore is for, and a second restore is a documented remedy. The halted node keeps its files until
`node rejoin --yes`, and `cluster recover` on it keeps its decisions instead.

**Test.** Expected to fail: `ControllerKnownIssuesTest.writeThatTheLoserOfTwoRestoresConfirmedSurvives`.
