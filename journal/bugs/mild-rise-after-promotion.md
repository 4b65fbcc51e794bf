# Mild rises after the promotion escaped

**Found by** a model tester, in virtual time.

**Symptom.** Takeovers x4 on one robot in seven, which is x1.4 in the fleet, raised no alarm in 6 hours. Safety stops x2.7 at a fleet's only site were probed and often cleared.

**Cause.** The slowest detector tested x3, and broke even at x2. The smallest bet of a probe was x1.7, and at a site x3, even if the site was the whole fleet. A probe also cleared if the candidate arm was near its baseline, which in a quiet shift is well above the old arm.

**Fix.** `MildRiseDetector` compares a metric with the scope's other metrics, so that a busy shift cancels out. Its probe bets on x1.3 in a sample, and yields to larger rises. A site with most of the fleet gets the pooled bets. A probe scales its baseline by the level of the other metrics.

**Test.** `WatchEscapesTest`. Without the pooled bets, `probeOfTheOnlySiteDoesNotClearADoubledRate` has a clear in 5 of its 20 trials. [The results](../earlier-gate-results.md) have the escapes and the costs.

**Failed first.** A bound of one nat per window cut off most of the signal at 2,000 robots: 9 of 20 trials escaped, against 5 with a bound of 1.5 standard deviations. A low level of one other metric was taken for a quiet shift, so a model that removed most takeovers was probed. Trouble at one site and in small classes started probes of good models for hours, so half of a rise must now remain without its worst site.

**Rare metrics.** A pooled probe also bets on counts that are capped near their expected values, so that one obstruction cannot decide it. That gained little: collisions x10 at 2,000 robots escaped in 5 of 20 trials, against 6 before, and x5 at 500 robots in 16, against 17. Obstructions cause most of those events, and the harm adds about 200 in two days.

**Remains.** An event of a randomized comparison carries about (ln r)² / 8 nats for a ratio r, and a rollback needs about 10. For x1.35 that is 900 events, or over an hour of a fleet of 2,000 robots with 0.5 an hour, after a detection that needs about as many. `GateKnownIssuesTest` keeps the cases whose 6 hours can be too short.
The original scenarios still escape too: x4 on one robot in seven of 2,000 in 4 of 49 trials, and the only site of 600 robots in 8 of 100 (seeds from 1).
