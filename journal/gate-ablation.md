# Gate: which heuristic rules pay

## Problem

Each rule without a proven error rate adds code and false rollbacks, and later rules might have made earlier ones redundant.

## Results

A scratch build disabled one rule at a time. All rows have 2,000 robots and the same tuning seed. Times are medians to the revert.

| Disabled | Fleet x10 (100 trials) | Cohort x10 (100) | Site x10 (40) | Drawn harm (48): escapes; excess incidents | False rollbacks under cohort shocks (200) |
|---|---|---|---|---|---|
| Nothing | 99 s | 580 s | 847 s | 0; 66 | 2 |
| `RateRule` | 974 s | 589 s | 847 s | 0; 97 | 2 |
| `CohortRule` | 99 s | 4,068 s | 824 s | 0; 75 | 1 |
| `SiteRule` | 99 s | 580 s | 2,397 s | 0; 75 | 2 |
| `RateWarnings` | 99 s | 580 s | 847 s | 0; 66 | 2 |
| `SuspicionFilter`'s check of the controls | 99 s | 580 s | 847 s | 1; 71 | 2 |

## Decision

- The three alarm rules stay: each makes its own case three to ten times as fast. The site rule does delay the cut, from 417 to 608 s.
- `RateWarnings` gains nothing in these medians. It stays because, without it, a harmed cohort's rollout reached stage 3; with it, none left stage 1.
- The rate rule's bound by risen classes is deleted. Without it and the cohort rule's like check, a task's surge gave 2 false rollbacks of 1,400, against 3,
  because [probes now decide](untuned-conditions.md#third-pass-a-probe-for-evidence-from-one-site). The cohort rule's check stays for rollouts with probes off.

No share of the error budget was freed, so the pooled delays of stage 1 are unchanged.
The gross harm, crash and silence rules and the obstruction filter were not ablated.
