# Gate: one canary against its site

## Problem

One cohort of a draw can give a p-value of 1/100 at best, so the exact tests need a probe to roll it back. In the C++ prototype,
x10 in a small stage 1 cohort took 2.6 h, and all 100 rollouts reached 100% meanwhile. The gate of 1197fe1 took 9 minutes.

Such a cohort expects about one counted event in 10 minutes. A blocked aisle, a few faulty robots or a local x5 shock can give it ten.

## What was tried

Medians for `cohort-regression.yaml` with one day of history.

| Rule | Delay | Finding |
|---|---|---|
| A fixed threshold that tolerates x5 shocks: 8 events beyond 4.5 times the expected count | 17 min (30 trials) | Every fleet pays for the noisiest one |
| 5 events beyond 3.5 times, and 1.3 times the worst score of any control cohort | 592 s (150 trials) | Chosen |
| The same with a margin of 1.5 | 626 s (the same trials) | Not chosen. Its gain in false rollbacks was not measured |

Both forms also need events on most of the cohort's robots. The distinct filter alone does not stop an aisle: each event of a fourth
robot lets all three blocked robots count once more.

## What failed

| Version | Result | Fix |
|---|---|---|
| The test continued through the widest stage, which lasts days in a small fleet | 3 false rollbacks in 200 | The threshold grows with the test's age, and a wide stage ends it after an hour: 1 in 1,500 |
| A run with 40 times the expected count scored double, to catch events that never pause | Aisles in quiet metrics: 2 false rollbacks in 320 | Doubling needs 20 raw events per counted one, and a baseline with little history is raised |
| Controls were judged by counted events | The debounce made a flooded site's controls look quiet: 3 false rollbacks in 12 | Flooded controls end the comparison: 0 in 40 |
| A warning held the stage from a log likelihood ratio of 4 | 25 of 150 harmed rollouts reached stage 2 | From 2.5: 16 of 150. It delayed 12 of 40 good rollouts, by 12 minutes at most |

## Result

With a fresh seed, the median is 590 s at 42,000 robots (200 trials), and also 590 s for x10 on the only canary of 2,000 robots (300
trials). In 10 of the 200, the harm was still running after stage 2, and was left to the detectors.

In 1,880 good rollouts with stage 1 held for 4 h, under standard and nine harsher kinds of nuisance, the rule rolled back five cohorts.
