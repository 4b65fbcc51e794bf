# Conditions that the gate was not tuned to

## Problem

The gate's figures came from the scenarios that it was built on. Real fleets have other sizes, rates and noise, so a good table says little about them.

## Method

One pass wrote about 150 new scenarios without looking at the gate's thresholds: 1 to 300 sites, cohorts of 1 to 150 robots, 0.05 to 60 incidents per robot-hour, other shifts,
outages, stage lists, metrics and shapes of harm. Most had 2,000 robots and a watch of one or two days, so that a trial cost a second or two. A good model had 24 or 100
trials, and a harmful one 8. That finds errors of 5% and more, and says nothing about 1%. Those that failed worst are now in `field-good/` and `field-harm/`.

## Results

The first column of results is from commits 55baaac and aa33b8f. The second is from 200d824, with new seeds. [The current results](../docs/gate-results.md) have the later state.

| Good model | False rollbacks | After the first fixes |
|---|---|---|
| Robots do not work for 2 s; 5 s; 10 s after a switch | 17; 20; 20 of 20 | 0; 0; 24 of 24 |
| Each cohort loses its links for 5 to 40 minutes a day | 18 of 24 | 1 of 24 |
| One task x8 on both models | 3 of 24 | 1 of 24 |
| Blocked aisles of 3 to 8 robots, stages 1 and 2 | 4 of 100 | 3 of 100 |
| Cohort shocks of x3 to x8, twice a day, stages 1 and 2 | 3 of 100 | 1 of 100 |
| Cohorts of two robots | 0 of 24 | 2 of 24, by the new site rule |

| Fleet-wide harm | Escapes of 8 | After the first fixes |
|---|---|---|
| Pick failures x3 in the watch, from 10; 20; 60 per robot-hour | 1; 2; 3 | 0; 0; 1 |
| x5 that outlasts a revert by 20 minutes; an hour | 6; 8 | 0; 0, after 9 h |
| x5 after 4; 12 hours on the model | 6; 8 | 4; 8 |
| x20 on a tenth of the robots; x50 on a twentieth, in the watch | 3; 6 | 5; 7 |
| A mean with one value per robot-hour doubles | 8 | Not repeated |
| x1.5 that starts in the watch | 4 | Not repeated |
| The candidate shuts its robots down in order, in the watch | 8 | Not repeated |

- All false rollbacks but those of the switch pause came from the rules without a proven error rate: rate, cohort and silence. The pause breaks the one assumption of the proven tests, that a switch changes nothing.
- Only one good scenario was ever held: a crash every 6 hours on both models takes robots off the candidate one by one (6 of 24).
- Wrong guess: odd layouts and stage lists would fail first. One site, one cohort per site, one robot per cohort and eight stages had no false rollback and no hold.

## A false rollback that only whole lives showed

The final tables had two rollbacks of a whole good fleet in the watch, in 575 lives. Both came from the rate rule, 9 to 12 s after a pooled probe had started.
That test is meant for slow switches. It took the switch for slow because 40% of the cohorts were not in the probe at all, and then judged the very events that had started the probe.
It now counts only the cohorts that the probe switches. Wrong guess: the omitted cohorts were those that never pick. A test built on that passed without the fix.
