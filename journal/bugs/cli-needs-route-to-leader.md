# The CLI failed if it reached only followers

**Found by** a model tester of the clients part.

**How it showed.** With every controller listed and no route to the leader, commands exited with 6.

**Cause.** The client let followers forward only if the leader was not among its endpoints.

**Fix.** It also lets them forward once its connection to the named leader has failed.

**Test.** `ClientFailoverTest.reachesAListedLeaderWithoutARouteThroughAFollower`.
