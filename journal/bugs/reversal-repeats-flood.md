# A canary returned to a flooding model again and again

**Found by** a model tester of the gate's fixes. [The probe of a shock in one canary](shock-in-an-early-canary.md) caused it, and release `d3df412f` has it.

**Symptom.** With x300 takeovers in the only canary of 1,000 robots, the robots left the candidate within seconds, and then got it again for at least 95 s. `2b70d7d2` rolled back at once.

**Cause.** The reversal read debounced events, which hide a flood, and ignored the first minute of the return. If few robots flooded, it left the decision to random periods, as every probe after 100% did.

**Fix.** `FloodReversal` reads raw events. In a stage with few canaries, a flood that ends with the probe's first switch rolls back without a return ([since narrowed](short-flood-rolls-back-canary.md) to one that began with the switch to the candidate). Otherwise the return lasts for about eight events, and the flood must end with the next switch.
A suspicion waits for up to 15 s while a flood may be starting, because four events cannot show one.

| Median excess incidents; 1,000 robots, 50 trials, tuning seed | `2b70d7d2` | `d3df412f` | Fixed |
|---|---|---|---|
| One canary, x100 after 2 minutes | 24 | 40 | 21 |
| x300 | 18 | 199 | 20 |
| x1,000 | 18 | 206 | 24 |
| x300 from the switch | | 210 | 19 |
| x1,000 that outlasts a switch by 2 minutes | | 3,900 | 278 |
| One cohort, x300 after the promotion | | 503 | 31 |
| One site, x300 after the promotion | | 1,622 | 78 |

**Test.** `FloodReversalTest`: the total time on the candidate from x300 to x3,600, and that it falls as the harm grows.

**Cost.** A model that floods a canary only in an undeclared first minute is [rolled back again](bad-first-minute-rolls-back.md), as is one whose canary has a flood of under about 30 s.
Until the robots have left the candidate, both send the same reports as a lasting flood, so no rule can keep them without exposing the robots to that again.
The x300 case of `CanaryDetectorTest.keepsAGoodModelWhoseFirstMinuteIsBadInOneCanary` demanded that return. It is now an expected failure in `FloodReversalTest`, beside a test with a declared warm-up.
A shock of 400 incidents per robot-hour in one canary of stage 2 rolled back 7 of 30 good models if it lasted 20 s, against none in `d3df412f`. Neither rolled back at 45 s.
That is [fixed](short-flood-rolls-back-canary.md). At x300 the robots leave the candidate after 14 s instead of 12.

## What failed

| Version | Result | Change |
|---|---|---|
| Five robots and three repeats in 20 s were a flood | 3 false rollbacks in 560 drawn good rollouts. Incidents repeat, so a busy cohort's usual shock has such clusters | The robots' first events need 12 nats against a shock of x5: 0 in 600 |
| After a return, the old model had to be quiet from the switch | Random periods decided 7 of 50 trials at x300, because incidents repeat after the switch | The first 30 s are left out: 0 of 50 |

**Remains.** If the first events are too few, the cohort gets the candidate once more. That is so in about half of the trials at x300, and always after 100%, where some shock in thousands of cohort-days would end with the switch.
Random periods still decide 4 of 50 trials at x100, and 7 of 50 after the promotion.
