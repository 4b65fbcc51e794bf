# The drawn benchmark

The sequential gate met [every target](sequential-gate-results.md) on one even fleet, with harm that began in stage 1. That table was
a sample, and the gate was tuned to it. Trials now draw the fleet, the length of its history and the harm, continue into the watch,
and follow each robot's switches, lease and reports.

## One fleet model or two

A C++ prototype simulates a week of 42,000 robots in 8 s on the virtual machines that I used. It has constant working shares, no dropouts, no
dense metrics, and counters in flat arrays. A second, equally plain model in Java would have made scenario keys mean different things in live runs and in trials, and
would have bypassed the production counters. I extended the existing event-driven model instead, and missed the prototype's cost by a wide margin.

| Step | CPU seconds per simulated day of 42,000 robots |
|---|---|
| The prototype | 1 |
| Fleet model alone, one thread | 4.2 |
| With an alias table drawn in batches, and a table of normal values | 2.4 |
| With the gate's counters | 8.5 |
| Whole trials, six threads at once, including compilation | 34 |
| With one pass for all dense detectors, and incidents added in prefetched batches | 25 |

The profile is now flat, and its hottest lines are the first loads of a cohort's or robot's objects. Choosing the parallel collector
and huge pages saved about a fifth. Histories run four sites at a time, which fit in the cache.

The sites used to run 30 s ahead of the gate. Probes switch robots in any second, so each site now runs only in the seconds in which it has an event.

## Faults of the benchmark itself

- Blocked aisles gave pick failures to tasks that never pick. That caused two thirds of the undecided probes.
- A stall released 10 s of events without their working time, which kept 17% of a good fleet on the old model. Production sends both together.
- "The last reachable robot" included robots that reconnected after the rollback. Some robot always does, so a revert of 2 s measured 20 s.
  My first fix dropped the switch time from every delay; a cut of 4 s with switches of 30 s gave it away.
- A model that is 2% slower counted as harmful, so its rollbacks did not count as false.
- The peers' test tuned on one fleet and measured on another, and passed only by its seed. It now uses 20 fleets for each.
- A stage that drew its canaries again counted as passed, so a model that shut its robots down was reported as promoted.
- The scenario of 1,000,000 robots timed out after 30 minutes, which is the soak of its third stage. Every trial was held.

`FastPathAgreementTest` sends the same fleets through per-second summaries. It takes gaps, backlogs and dense values from each robot's state, not from the fast path.
It does not cover stalls or crashes.

## A second attempt at speed

The aim was a table that fits on 16 cores. It failed: a week at 42,000 robots still costs over two CPU minutes. On the shared machine, a load outside a core's
own cache took 180 ns, and an event touches about 25 cache lines. No line of the profile had more than 5%.

| Change | Gain |
|---|---|
| Dense sums read by offset, site counts only for an alarm, and all robot signals and due sites prefetched in batches | Three trials of 12 h: 29.8, 15.8 and 24.5 s before; 20.4, 13.0 and 10.6 s after. These changes were not timed separately |
| All jobs in one JVM | Compilation took 28 to 44% of a one-minute job |
| JDK 25 with compact object headers | None that the noise would show |

A later profile was as flat: 22% for the fleet's events, 16% for dense sums, 36% for the counters and detectors, and 23% for the gate's decisions, with no line above 4.3%.
On a busy machine a week costs about 200 CPU seconds, so the 300 lives that a bound of 1% needs take 17 core-hours.
