# Gate: how far the delays are from their limit

## Problem

The target is half the excess incidents of the best tuned peer. In stage 1, the gate and a mixture SPRT were about equal
([gate-peers.md](gate-peers.md)), and the gate missed its own targets of 6 s for x10 and 55 s for x3.

## The limit

A final rollback needs a likelihood ratio of about 1 / level. At a rate ratio r, each nat costs (r - 1) / (r ln r - r + 1) excess
incidents: 0.64 at x10 and 1.54 at x3. The fleet's size and the stage's width change the time, but not this number.

An oracle knows the scope, metric, onset, ratio and baseline, and has no nuisance. Its threshold was calibrated on 200,000 simulated
Poisson paths at 0.135 events per second, with steps of 1 s and a switch of 1 s. Medians, at 42,000 robots:

| Test | x10: reverted; excess | x3: reverted; excess |
|---|---|---|
| Oracle, with the whole 1% | 3 s; 3.6 | 22 s; 5.9 |
| Oracle, with the 0.18% of this stage, scope and metric | 4 s; 4.9 | 32 s; 8.6 |
| The gate before the [second pass](rate-rule.md#second-pass) | 7 s; 9.0 | 65 s; 16.7 |
| After it, at 68e71cc0 | 7 s; 8.1 | 56 s; 14.7 |

Half of a peer's excess is therefore about what the oracle reaches with the whole budget on the one harm that occurs. No test of
all metrics, scopes and stages can do that. The gate's remaining factor of 1.7 pays for the unknown ratio and onset (about 1 nat),
for unknown site levels and disturbances, and for a threshold that is a bound instead of a calibration.

## Ideas that the limit rules out

| Idea | Why it was not built |
|---|---|
| An early probe at a lower threshold | It cuts the exposure sooner, but the rollback needs the same nats, and each costs the same incidents. The final time grows |
| Pooling the metrics | It helps only if several rise together, and dilutes harm to one |
| Evaluating within a second | The gate already tests on each arrival, and robots send one summary a second |

## Where drawn harm costs incidents

Of 180 drawn harms at 42,000 robots, the pooled ones cost about 10 to 35 incidents if stage 1 decided, 20 to 60 in stage 2, and 50 to 200 in stage 3,
where an event carries at most one bit. A probe cost 50 to 350, at any stage. It also took several times as long as the looks would have, so
a pooled suspicion now waits for them for up to 30 minutes instead of 2. With the [site rule](site-rule.md), probes then decided 48 of the 180
instead of 62, and the geometric mean of the delays fell from 256 to 235 s.

Not built: looks whose windows are chosen by the events of both arms together. That choice does not depend on the draw, so the test would stay
exact, and it would need about 12 nats in stage 3 instead of about 25.

## Targets that physics excludes

- Fleet x10 with late reports: the probe starts after about 3 s and the rollback follows at 21 s. The scenario's switches take up to 30 s, so the
  last robot cannot be back within the target of 30 s. The median was 38 s (36 trials).
- A promoted model that takes every link down: no decision reaches the robots. From the tenth minute, every robot that reconnects gets the old
  model. A rollback needs a cohort on the old model that still reports; one now suffices at 42,000 robots, which cut the trials without one from 25 to 10 of 36. Only a lease that lasts through the watch
  would revert them, and that would switch a whole site at each outage of its network.
