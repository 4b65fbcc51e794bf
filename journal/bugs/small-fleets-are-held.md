# Good models are held for over a week in small fleets

**Found by** the project's own measurements. **Open.**

**Symptom.** At 50 robots, 9 of 640 good rollouts had a stage without a verdict after 7 days. With one takeover per ten robot-hours, that is common.

**Cause.** The widest stage must show that takeovers rose by less than x1.5, at a level of 1%.

**Bound.** With equal arms, one event adds 0.020 nats on average for a good model, with a standard deviation of 0.20. The test needs 4.6.
Such a fleet has about 700 takeovers a week, which give 14.3 ± 5.4 nats. A sequential test that knew the counts to be Poisson would therefore need 225 events on average, and
still be open after a week in about 1% of the rollouts. No test reaches none. The gate's test needs about four times as many events, because it must also hold under drift in three cohorts.

**Tried.** Better rates for the bets and more thinnings cut the holds from 28 of 400 to 5 of 600 ([the rate rule](../rate-rule.md#holds)). A lower level would promote x1.5.
The operator can state a wider `max_fleet_rate_ratio`, or override.

**Test.** `GateKnownIssuesTest.smallFleetPassesEachStageWithinAWeek`, expected to fail.
