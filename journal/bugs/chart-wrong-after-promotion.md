# After a promotion, the chart contradicted the export

**Found by** a model tester of the dashboard. With 57 and 18 events an hour, the lines were at x5.7 and x7.8, and a control line lay at x0 while no robot ran the old model.

**Cause.** The baseline of a point came from working time that was interpolated between samples 4 minutes apart, across switches. The scale also followed the old model's
ratio of reported to counted events, which a rise on both models changes.

| Option | Result |
|---|---|
| More samples in the rules' `WorkLog` | Not built: it would change decisions for the sake of a chart |
| Interpolating by the assignments | Not built: robots that switch late or not at all would be charged to the wrong model |
| A log of its own, with a sample when the models of a cohort's reporting robots change | Still drew the control line: the counts that show a switch already include a second of work on the new model |
| The same, with that work moved behind the sample | Chosen |

**Fix.** `ChartLog` is that log. `ChartGrid` divides the time between two samples only if no robot switched in it and the amount of work was steady, so each point's baseline is
measured. The scale omits the events since the onset if the controls have risen too.

**Rises that the debounce drops.** A second model tester saw a rise of x8 on both models at one site drawn at x1.1, and the rate before it at x0.15. The controls had 329 reported events but
7 counted ones, so they had not "risen". Their raw events now show that too (`FloodEvidenceTest`).

**A baseline that followed the rise.** Under x300 on both models, the learner discounted the history, the baseline grew ninefold, and the line lay at x34. `ChartLog` now keeps the rates
from before such a discount, if the old model had confirmed them, and a chart that begins earlier uses them. The line then lay at x404, because a cohort's first two events pass the distinct filter,
which made the ratio of reported to counted events 1 instead of 1.33. The baseline's ratio is now its lower bound.

**Ratios.** After the promotion, the controls were a few events of robots that switched late, so an unaffected metric showed x1.53. A probe's controls are no better for the totals of the
watch: under a sevenfold rise on both models they would have given x0.43, because they cover only the bad time. Those ratios are now against the baseline alone. The ratio since the onset uses the controls
once they are more precise than the baseline, which takes 50 events, and have 5% of the canaries' work.

**Test.** `WatchEvidenceTest` compares each point with the reports every 20 s, and `watch.test.js` with the export of a cluster.

**Cost.** A second set of samples in each gate, of 8 bytes per cohort each.
