# Conditions that the gate was not tuned to

## Problem

The gate's figures came from the scenarios that it was built on. Real fleets have other sizes, rates and noise, so a good table says little about them.

## Method

One pass wrote about 150 new scenarios without looking at the gate's thresholds: 1 to 300 sites, cohorts of 1 to 150 robots, 0.05 to 60 incidents per robot-hour, other shifts,
outages, stage lists, metrics and shapes of harm. Most had 2,000 robots and a watch of one or two days, so that a trial cost a second or two. A good model had 24 or 100
trials, and a harmful one 8. That finds errors of 5% and more, and says nothing about 1%. Those that failed worst are now in `field-good/` and `field-harm/`.

## Results

The first column of results is from commits 55baaac and aa33b8f. The second is from 200d824, with new seeds. [Later results](earlier-gate-results.md) have the later state.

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

## Second pass: outages, surges and small classes

The published run of 68b3039 had 2 false rollbacks in 20 trials both for `cohort-outages` and for `task-surge`. The first fixes had been checked on 24 trials, which cannot tell 6% from 0.
Trials that end with the affected stage cost 0.2 CPU seconds, so this pass used thousands. Each comparison has the same tuning seed on both sides, and 2,000 robots unless stated.

### One task x8 on both models

| Version | False rollbacks of 3,000 in stage 1 |
|---|---|
| Before | 178, of which the cohort rule had 162 |
| A canary must also beat the controls of a class that exceeds its fitted level | 59 |
| Of a class that exceeds its baselines, and by twice their rate (chosen) | 28 |

The cohort rule already had a check of the classes, but it ended in a comparison with the site. The surge raised the fleet's fitted level, so the site's other tasks looked quiet,
and the site's level then cancelled that of the class. One canary was rolled back with 37 events where its class predicted 44.
With surges in stages 2 and 3, the count fell from 48 to 9 of 1,000. The same bound in the rate rule gained little: 16 to 13, and 3 to 3. About two thirds of the rest are classes of one to three cohorts.

The median delays of fleet x10, fleet x3 and one cohort x10 in stage 1 did not change (120 trials each at 42,000 robots). Nor did the 3 escapes of 498 drawn harms.

### Silence

| Fault | Cause | Fix | Before; after |
|---|---|---|---|
| Frequent outages roll back a canary | A loss within 2 minutes of a switch was taken as proof, however often cohorts lose their links | The controls' lasting outages give the chance of that coincidence. Above 0.05%, a probe decides | 7; 0 of 1,500 by the silence rule |
| A frozen canary stayed on the candidate for 2 h | The outage of another whole site counted as lost controls, and excused it | Only controls at sites that report count | 95th percentile of 200 trials: 132; 11 min |
| A scope was probed for silence only once | It was meant to spare nightly power-offs | A loss 1.5 times as long as the longest probed one is probed again | With the first row, old-model time under frequent outages: 4.1%; 4.3% |
| A frozen canary that was alone at its site was promoted | Every silent site was taken for an outage | A site without controls is probed if its loss follows a switch | Escapes with one cohort per site: 40; 2 of 40. A good model's old-model time there: 0.41%; 0.58% |
| That probe ended undecided after 35 h | Draws omit cohorts that do not work, so a frozen one stayed in the candidate arm | It returns to the old model when its period ends | Escapes: 2; 0 of 40. Reverted after 35 h; 101 min |

A candidate that takes every link down after 100% had no rollback in 9 of 40 trials at 42,000 robots. All nine assigned the old model to the whole fleet after 10 minutes, and paged.
Unless some cohort happens to run the old model, the gate's input is that of a network outage. A rollback would reach no more robots than that probe does, and would be false in every outage, so nothing was changed.
Cohorts that stay on the old model throughout the watch would decide it, but a promoted model would then never reach the whole fleet.

### Harm in a small class

Both pooled escapes of that run were classes of under 100 robots. Probes reverted their two worst cohorts one by one, and no alarm for the class followed. Two such reverts now start a probe of the class.
That caught both in a replay, but the gain on other seeds is small: 13 to 12 escapes of 200 for x3.2 in a small task with 0.2 incidents per robot-hour, and 1 to 1 pooled escape in 498 drawn harms.
Most of the remaining ones had too few events: their probes ended undecided, or were still open after 48 h.

## Third pass: a probe for evidence from one site

I logged every alarm of 4,200 good trials with its canaries' event times. All 77 false ones came from the rate and cohort rules, and nearly all from one cohort.
Their counts looked like harm, but most had begun well after the switch. Such a rise now starts a probe.

| Test for a late onset, applied to the logged alarms | False alarms kept | One cohort x10 kept, of 262 |
|---|---|---|
| A change point at the best time, 2 nats | 6 | 210 |
| The baseline against x10 before some event, 3 nats | 11 | 201 |
| The baseline against the cohort's mean rate, 2 nats | 10 | 233 |
| The same, 3 nats (chosen) | 17 | 256 |

Shocks raise all metrics in the simulator, which would separate them easily. A real bad model may do that too, so no rule uses it.

| False rollbacks at 2,000 robots, before; after | Tuning seed, of 1,400 | Another seed, of 700 |
|---|---|---|
| Blocked aisles of 3 to 8 robots, stages 1 and 2 | 32; 11 | 18; 6 |
| Cohort shocks of x3 to x8, twice a day, stages 1 and 2 | 27; 7 | 6; 5 |
| One task x8 on both models, stage 1 | 18; 5 | 6; 3 |

None was held, and probes left under 0.01% of the robots on the old model. Standard noise gave 2 of 700 afterwards, on the second seed. All three rows still miss a true rate of 0.3%.
On that seed, the rate rule had 13 of the remaining 14.

| Harm in stage 1; medians of cut and revert | Trials | Before | After |
|---|---|---|---|
| One cohort x10, 42,000 robots | 210 | 611; 612 s | 548; 597 s |
| Fleet x10 | 210 | 7; 7 s | 7; 7 s |
| Fleet x3 | 210 | 57; 57 s | 57; 57 s |
| One cohort x10, 2,000 robots | 280 | 536; 551 s | 499; 532 s |
| Fleet x10 | 280 | 110; 111 s | 111; 112 s |
| Fleet x3 | 140 | 31; 43 min | 29; 147 min |

The last median lies between two modes: five more trials ended by a probe. The probes alone took the first row to 650 s, even with a control margin of 1.15.
That margin gained almost nothing, so it stays at 1.3. Lowering the cohort rule's threshold from 5 to 4.5 excess events recovered the delay.

The first events of a gross rise understate it, and a probe then ended them. Neither an exception for x1000 nor a delay of 5 s fixed that; one for six robots in 10 s did.
Demanding controls in each class for the rate rule too left small fleets without a direct rollback.

### Other reports

| Report | Finding |
|---|---|
| A look at silence with no event on the candidate | Not reproduced in 100 trials of that seed. A unit test shows one way: silences that began before the switch counted against the canaries. Looks now ignore them |
| 12 metrics and a model 2% slower; cohorts of two robots; a 10 s pause | 0 of 280; 0 of 70; 0 of 128, before any change |
| Holds on the 3-site trace | 3 of 48, all waiting to certify x1.5 for the fleet. Unchanged, because a lower level would pass x1.5 |
