# Named metrics in reports

**Problem.** A model that cut picks by 75% was promoted, and a report with `collision_count` was refused whole. Fleets need
their own metrics without an agent upgrade, at no more than 13 stored bytes per report with 12 metrics.

## Identity

| Option | Verdict |
|---|---|
| Ids from the definitions | An agent would need the definitions, and a spool outlives them |
| A hash of the name | Smallest, but operators could not see an undefined name |
| Names in every frame | About 300 bytes a second for eight names, and a second packet for 32 (estimated) |
| **A sorted name list per block, sent when it changes on a connection** | Chosen. A reading costs one tag byte, and a spooled block describes itself |

A full list restarts from the current report's names. Otherwise a control process that once sent order numbers as names
would lose its real metrics until the agent restarts.

## Values

The design study used the top 16 bits of a float, rounded at random: 8.6 stored bytes for eight values. That exports 4.2 as
4.1875 or 4.21875, and moves values across a limit. Three decimal digits also fit 16 bits, and were chosen.

Stored bytes per report for 42,000 robots at one report a second, with eight lognormal values (`SegmentEncoderTest`). A
value is its difference from the column's median, split into a Huffman-coded high part and raw low bits.

| Bits in the high part's interquartile range | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Readings alone | 8.95 | 8.82 | 8.82 | 8.89 | 9.13 |
| Total, 15 MiB segments | 13.91 | 13.78 | 13.79 | 13.86 | 14.09 |
| Total, 30 MiB segments | 12.72 | 12.59 | **12.60** | 12.67 | 12.87 |

The first guess, 6 bits, was the worst. The larger surprise was the stream table: wider rows left each robot eight rows per
segment, and its name and boot id cost 1.67 bytes per report. Segments with readings are therefore twice as large.

## Totals by robot

Totals of named metrics were first per site, to keep the state that each block touches small. But the built-in totals of a
site are those of the robots that are there now, and operators could not find the robot behind a metric. A dense table of
1,024 names would take 688 MB for 42,000 robots if one release sent order numbers as names. So each robot has a short list of
the series that it has sent, which a block updates once per metric.

## Posted incidents

They are rows of the report segments, with the sequence number 0. A separate file would have needed its own retention,
repair and archive, and `gate replay` a second input. Idempotency keys stay in the partition that counted them, so a posting
that was repeated after its robot had moved counted twice. Moving the keys would need a handoff for every import. Instead
the controller asks the other partitions first.

An incident that was posted after its robot had moved did not reach the gate: the new partition had no timeline for its time.
Within one partition it counted for the wrong cohort, a retired robot made the whole posting fail, and the former partition
ignored the events in a moved robot's spool.

| Option | Verdict |
|---|---|
| The controllers date their list of departures | Covers postings, but a partition cannot attribute a spooled report |
| Hand a robot's state to its new partition | A handoff for every import, and the exposure would stay in the old cohort |
| **Each partition keeps a robot's last 16 departures** | Chosen. The query for keys also returns the departure and the model, so it costs no further round trip |

A departed robot has no debounce state in its former cohort, so releasing its first incident removes the next 30 s of them from the
queue. Its spooled events count as critical events only.

## Critical events

**They counted twice after a move.** Summaries went to the robot's present partition, and raw reports to that of their site. The former
partition guessed from a report's age whether the other had its summary. On a local cluster, a robot that was moved during 30 s offline
had 30 collisions, and a rollout that allowed 30 was rolled back at a count of 32. A connected robot's unacknowledged summaries counted twice too.
A summary that arrived after the partition had learned of the move, but before the gateway had, was lost.

| Option | Verdict |
|---|---|
| The gateway drops the old site's summaries, and the former partition scores the reports | Loses an event whose report was stored in time, while its summary was still on its way |
| **The gateway sends a summary to the partition of its own site** | Chosen. That partition's sequence numbers and ranges then deduplicate both lanes. The same run counts exactly |

**A batch counted all or none.** Counts had only the time of the last event, so a batch that spanned the promotion or a retry's start
counted wholly or not at all. These options were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| Times or a histogram for every metric | Costs every storm and snapshot, and a bounded histogram is not exact |
| The partition counts until its known-good model changes | It learns of a promotion late, and never of a retry |
| **Partitions keep times only for the critical metrics of monitored rollouts** | Chosen. It stores nothing without them. Events after the promotion share one entry |

A cohort keeps twice the spec's count plus 1,000 entries, and at most 5,000. The gate saves what it has read, so only a longer unread run loses times.

## What a walk through the commands found

- A rollout with `metrics: [collision_count]` took its stage lengths and its one required limit from `silence`, which has the
  lower id. `rollout plan` called that column the takeover rate. The first reported incident metric now comes first.
- `rollout explain` showed 6.5 against 4.5 beside a ratio that followed from neither. It now shows each arm's baseline.
- With 32 metrics, 22 lines said that a test needs more data. They are one line.

## CPU in a storm

With 12 metrics a storm used 3.99 cores, against a target of 3.5. The study had assumed eight measured values. In the
scenario, six of the seven readings of a report are counters of rare events, nearly always 0. They took 12 of its 17 bytes,
and each was decoded six times: on the gateway, before the proposal, on three replicas and for the segment.

The table has milliseconds of thread CPU time per second, from one simultaneous pair of runs of a harness that drives one
partition's state machine with 42,000 robots on a busy host. Each change affects its own rows.

| Step | Before | After | Change |
|---|---|---|---|
| Summing blocks on the gateway | 63 | 32 | Up to nine counters of 0 take three bytes, and decoding allocates no report |
| Validation before the proposal | 43 | 22 | The same |
| Applying reports, per replica | 78 | 43 | The same |
| Encoding segments | 107 | 34 | The same |
| Snapshots, per replica | 30 | 11 | The same, because the log grows by 6 instead of 9 MB/s |
| Applying summaries, per replica | 107 | 67 | A partition keeps no decaying sums, which only gates read |
| Count updates | 20 | 9 | An array of versions replaces a walk over a tree of all cohorts |
| All, with three replicas | 878 | 460 | |

On 15 virtual machines (seed 4201), the servers then used 3.4 cores without the HTTP threads that served the sampler, and
3.7 with them: gateways 1.85, ingest 1.2 and controllers 0.34. Freshness p99 was 257 ms with a generator lag of 410 ms.
The servers' inlining limits cost these paths about 20%. What remains is mostly cache misses
on a summary's cohort, and summing readings.
