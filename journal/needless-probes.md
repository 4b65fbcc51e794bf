# Needless probes after a switch, and what they hid

**Problem.** At 30 takeovers per robot-hour, 3 of 21 live rollouts had a probe before the harm, within 30 s of the switch. In one, the probe of the site cleared, 532 robots
ran a tenfold model for up to 70 s, and the rollback took 372 s. The guess was that events reach the gate seconds before the new model's working time.

## Causes

The guess was mostly wrong. Trials in virtual time have no such lag, and with the fleet of `limits/uplink.yaml` 10 of 200 good rollouts still had a probe in the first 40 s of stage 3
(seed 5, imported history; 18 with a monitored one). In four traced live rollouts, the gauges followed the switch within a summary.

| Cause | How it showed | Change |
|---|---|---|
| Bursts in cohorts of two or three robots passed for floods | 20 of the trials' 32 findings. A young cluster's debounce is still 30 s, five times what this rate needs | A flood needs as many events as two robots would have at that excess |
| A rise of all metrics was compared with the controls in one | A site was withdrawn for 14 pick failures while its controls had too few of those to share the rise. | `AnomalyFilter` sums all metrics of the anomaly |
| An imported history is too low for a frequent metric | Live, both arms had 1.3 to 2.6 times their baselines, and a cohort of 95 robots over three times in each of three rollouts. The import merges repeats within 15 s, and the debounce falls below that as the cluster ages | **None**, see below |
| `CanaryDetector`, by chance | 4 of 200 trials | None: its threshold is low on purpose |
| Events before their gauges | Not seen after a switch to the candidate. It follows from the code: a gateway's counter is faster than the partition's gauge, and a return to a promoted model sent no early summary | `EarlyCounters`, and an early summary after any grant |

The first two changes together left 6 of the 200 trials with a probe, and none of more than one cohort. They were not measured apart.

| Not kept | Why |
|---|---|
| The debounce's excess times every flooding robot | A twelvefold rise at 60 an hour, which only the flood rule sees in a young cluster, was not found in its first minute |
| The site's controls for the odds of one cohort | The same 26 probes in 120 trials with a common rise |
| A cohort's level of the last hour as its baseline | Not built. One shock in that hour would blunt the detectors for the whole rollout |

## What remains: the imported baseline

The third rollout of `uplink` (seed 46204) repeated the original failure, after these changes. The controls' raw rate was about the same in its first and third rollout (97 and 104 an hour), but the share
that the debounce counted grew from 39 to 61%, which put them at 2.6 times the imported baseline. The debounce hid most of the tenfold harm, so the arms differed by only x3.4, which `SiteRule` does not roll back.
A probe withdrew the site 9 s after the onset, took the old model's level for a continued rise, and cleared after 40 s. A second probe withdrew it again after 5.6 s, where the washout had made that 70 s. Its proof had not ended when the run did, eight minutes later.

| Option | Why it was not built |
|---|---|
| Discount a frequent metric's history from x1.5 instead of x4 | A shock in the first 15 s of a small fleet would raise its baselines for the whole watch |
| Correct an import for its merged repeats | The import does not say over which time it merged them |
| In a stage, test the old model against the controls' level | Probably right, and it would prevent the clear. The rollback would still need the proof |

## The minute after a clear

Every switch by a probe had a washout of 60 s, also the last one, and nearly all rules ignore a washout. A probe of several cohorts that no flood started now ends without it.
With x15 on 576 robots from the moment of a clear, the withdrawal took 3 to 5 s instead of 18 to 64 s (six seeds each).

Ending every probe that way failed four cases of `FloodReversalTest`. After a shock in one canary, `RateRule` still has its 12 events, which are overwhelming until
another minute of working time has diluted them. And a recurring shock in the first minute of a return looks like a flood that began with the switch.

## Where the lag did matter

After the promotion, a gross harm alarm withdraws the fleet, and is refuted if the rise continues on the old model for 2 s. With the partitions down, the events on the old model
arrived at once and its working time up to 2 s later. In all three completed rollouts of `watch-ingest-killed` with an onset 12 s after the switch (seed 46102), the alarm was not confirmed, and the
rollback took 82 to 153 s. The refutation now credits the old model with up to 3 s of each robot's time on the candidate. A test with that lag failed in four of four seeds before, and in none after.
