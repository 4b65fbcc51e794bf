# `KoruRobotsNotReverted` ignored a canary that returned with the model

**Found by** a model tester of the leads part.

**How it showed.** The gauge disappeared once the lease of an offline canary had expired, and stayed absent after its return.

**Cause.** A count of 0 was cached as final, although it omits silent robots.

**Fix.** A rollback is final only once no robot is unconfirmed, keeps the model or was revoked. Each scrape reads up to eight of the others again, in turn.

**Test.** `UnrevertedGaugeTest.publishesARobotThatReturnsWithTheModelAfterItsLeaseHasExpired`.

**Cost.** Up to eight more progress queries per scrape.
