# Gate: the debounce of a frequent metric

## Problem

Each event restarted a debounce of 30 s, so a rate r was counted as r exp(-30 r). From 60 to 180 events per robot-hour, the count rose by a tenth.
That is a pick failure rate of 20% that triples. It was promoted in 1 of 8 trials, and escaped the watch in 3 of 8 without a probe.

## Options

| Option | Decision |
|---|---|
| Detectors also count the recounts of continuing bursts | By calculation x3 becomes x1.7, which is still below their thresholds. Not built |
| A detector and probes on raw counts | It needs raw baselines, and one robot with cumulative counters would dominate it. Not built |
| A debounce of 5% of the cohort's mean gap, at most 30 s | Chosen |

The mean gap comes from the cohort's cumulative counted events, on all models. A flood adds one counted event per robot, and an hour of harm
hardly moves a mean over days, so both arms keep the same debounce. Nothing changes below 6 events per robot-hour, and no format changes.

Tripled pick failures then escaped in 0 of 9 trials each at 10 and 20 per robot-hour in the watch, and at 60 from the start; in 0 of 8 at 60 in the watch.

The rate rule subtracts blocked time, so it reads the same debounce. Its test for saturated controls now weighs cohorts by their rates,
because tasks that never pick had hidden a saturated one.

A history from before this change undercounts a frequent metric, by up to 40% at 60 per robot-hour, until it ages out.
