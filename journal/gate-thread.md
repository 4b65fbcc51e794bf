# The gate's thread at 1,000,000 robots

## Problem

After a region's loss the thread was saturated for 9 s, and the order came 5.4 s after the reference gate's alarm. Without a fault it came 384 ms after it
([the runs](where-time-goes-regions.md#with-tests-at-every-event)).

## Method

`GateTickBenchmark 60000 2 SEED cut` feeds one gate with the updates of 16 partitions, the counters and the gauges of 528 gateway threads. A third of the
robots and of the partitions' leaders are lost 4 s before the onset. It measures the thread's CPU time on an AMD EPYC virtual core of a busy machine, which ran the deciding tick about
three times as fast as the separate machines did. It omits the queue before the thread, and the wake-ups.

Seeds 21 to 23, with the versions side by side:

| | `cb05de8f` | `d2874d4c`, with `cold` | `d2874d4c` |
|---|---|---|---|
| Cores without a fault | 0.06; 0.05; 0.06 | 0.04 each | 0.04 each |
| Cores in the 4 s after the cut | 0.28; 0.25; 0.30 | 0.15; 0.15; 0.16 | 0.15; 0.14; 0.16 |
| of which gauges, with the rules that they trigger | 0.18; 0.17; 0.20 | 0.08 each | 0.08; 0.07; 0.08 |
| The tick that decides, ms | 158; 165; 208 | 153; 154; 193 | **66; 71; 66** |

On separate machines, with all but the warm-up and the last row below, the order came 422 ms after the reference gate's alarm with a region cut off, and 327 and 540 ms without a fault.

## Each change by itself

Single pairs with seed 11, unless a row says otherwise.

| Change | Gain | Kept |
|---|---|---|
| Gauges are summed in one array, with two models per cohort. Only net changes reach the cohorts, and the others are visited every 2 s instead of every 100 ms | Gauges: 0.26 to 0.10 cores after the cut, and 0.34 to 0.10 during the harm | Yes |
| An array per model | Not built. Robots choose the model ids, and each would cost 480 kB and a scan | No |
| Another thread parses the updates | 11% of the thread's profile. On separate machines that thread used 0.04 cores | Yes |
| The working robots of each cohort are cached until their version changes | `SiteRule`'s share after the cut fell from 5.0 to 2.7%. The total did not change measurably | Yes |
| Warm-up with 4 rollouts of 4,000 cohorts; with 8 of 10,000 | The deciding tick: 156 ms to 90, for 2.9 s of CPU time; to 70, for 12.5 s | No |
| Warm-up with 1,200 ticks of harm in 400 cohorts, of which 931 roll back | 80 ms for 1.9 s, against 114 ms for 4.5 s with 6 rollouts of 4,000 cohorts | Yes, with 1,500, from 10,000 cohorts on |
| A cohort's remaining switches are counted without a stream | It had 11% of two controllers' samples on separate machines. Not measured afterwards | Yes |

**A wrong guess.** On separate machines the order came 1,003 to 1,064 ms after the onset in all three rollouts, which suggested a timer. A flight recording
has none. The leader's deciding tick began 77 ms after the reference gate's alarm and took 460 ms: 250 for the `RateComparison` that narrows the scope, and 130 for the evidence.
These methods run once per rollout. Long loops compile them only on the stack, for that call, so the warm-up needs many calls and not a large fleet.

## Bulk rows wait for alarms

The thread ran its tasks in order of arrival, so a counter waited for every earlier update, and nothing bounded those. A late thread also saw late partitions, and
requested gauges, which made it later. Now `UpdateQueue` applies about 4,096 rows and then lets the waiting counters and the rules run.

That alone would starve the partitions in a flood. Three bounds were considered, and only the last was built.

| Option | Verdict |
|---|---|
| Partitions publish the events inside a burst once a second | A robot of this fleet sends a summary every 2 or 4 s, so nothing would merge |
| The controller merges waiting updates | A second implementation of what a partition does for a congested connection |
| From 262,144 waiting rows, the controller's heartbeats make the partitions pause | Their next update has each robot and cohort once. Partitions of `9eedafde` ignore the flag |

`UpdateQueueTest` checks the order and the pause. **A flood has not been run at this size.**

## What remains

| Cost | What it needs |
|---|---|
| One update is never split. A new leader's first has all counters of its partition, which is about 0.1 s for 62,500 robots (inferred from 2 µs each) | Counters and the rows that include them, grouped by cohort |
| The tick that first selects the gauges takes 57 to 74 ms | Updates of the detectors by scope instead of by cohort |
| A fifth of the deciding tick follows references to working time, and over a third describes the evidence | Counts in flat arrays, and an order that precedes its evidence |
| A controller uses 1.1 cores in a storm, of which 0.36 go to about 3,000 small messages a second | Fewer heartbeats, or a batching event loop. The latter would delay orders, and was not tried |
