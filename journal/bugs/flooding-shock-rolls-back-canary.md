# A shock that flooded a canary rolled back a good model

**Found by** a model tester, with `koru gate evaluate`.

**Symptom.** All incidents of the only canary rose x300 on both models for three minutes, and the `rate` rule rolled back. The releases had it more often, so it is no regression.

| False rollbacks in 200; tuning seed | `7ed38c35` | `2b70d7d2` | `d3df412f` | Fixed |
|---|---|---|---|---|
| x100 for 5 minutes; 1,000 robots | 108 | 105 | 1 | 0 |
| x300 for 3 minutes | 142 | 139 | 13 | 0 |
| x1,000 for 3 minutes | 186 | 181 | 48 | 0 |
| x5 to x30, four a day in each cohort; 500 robots at 6 an hour | 16 | 14 | 1 | 4 |

**Cause.** A rise on most of a canary's robots within 4 s counted as too sudden for a shock, and needed no probe.

**Fix.** `CanaryConfirmation` takes the robots off the candidate with a probe instead. The rollback follows within 12 s, unless the raw events continue on the old model. A leader that cannot save the probe rolls back.

**Test.** `FloodReversalTest.keepsAGoodModelAfterAShockThatFloodsACanary`.

**Cost.** The rollback of such a canary is saved up to 12 s later. If the harm outlasts the switch, the robots get the candidate once more, for seconds.

**What failed.** `RateRuleTest` allows 5 s for the rollback of 1,800 events per robot-hour in a stage of 50%, and the alarm and the switch take 2 s each. Exempting rates from 1,200 an hour left 56 of 200 at x1,000, because the estimate rests on a second or two.
Such a rate now only shortens the wait to those 5 s, in stages of over 25%. The first and last rows of the table are from that earlier version.

## A second canary

The last row has no such alarm. Its rollbacks, and those after a shock of x50 in one of two canaries, came from the `rate` rule. The shock reached the threshold alone, and four chance events in another canary confirmed it.
In one trial the confirming canary was itself in a probe that had seen its rise on the old model.

The other sites now need a third of the worst site's log likelihood ratio, up to 8, and a single other canary needs five robots. Every probed canary with a rise on the old model is left out.
The shock of x50 gave 1 false rollback in 400 instead of 5, and the frequent shocks 1 in 200 instead of 4. `FloodReversalTest` has the case at x3,600, which had failed in 3 of 21 trials. [Short shocks](short-flood-rolls-back-canary.md) are fixed too.

**Remains.** Strong shocks in two canaries at once send the same reports as wide harm, which must be rolled back within seconds.
`FloodReversalTest.keepsAGoodModelAfterStrongShocksInTwoCanariesAtOnce` is an expected failure.
