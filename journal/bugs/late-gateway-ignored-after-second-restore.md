# A second restore hid the revocations of a returning gateway

**Found by** a model tester of the leads part.

**Symptom.** A gateway that was down during two restores deleted its view, and a revoked admin token and a recalled model stayed
usable.

**Cause.** One maximum stamp recorded what had been recovered, although each restore forks the history.

**Fix.** The state keeps a recovered stamp per generation. A gateway keeps the last view of each generation until that
generation's stamp covers it. At level 2 the view waits on the gateway until the level is raised.

**Test.** `LostNodeTest.gatewayThatMissesTwoRestoresReturnsItsRevocations` and
`RecoveryControlTest.viewOfALaterGenerationDoesNotHideAnEarlierOne`.

**Cost.** A field and a log rule of feature level 3.
