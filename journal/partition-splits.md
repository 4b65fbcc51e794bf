# Online partition splits

**Problem.** The partition count was fixed, so a growing fleet needed a new cluster. `site % 2N` refines `site % N`, so a
partition can split at one log index.

| Option | Verdict |
|---|---|
| Each replica of the parent formats the child from its own state | No transfer. But a new group needs all members once, by the restart rule, so one killed node would stop half of the sites. Not built |
| Move single sites between partitions | Needs a site map on the gateways that survives restores |
| **Form empty groups first, then send the parent's state through the child's log** | Chosen. The step that needs all nodes comes before the commit, and the child can be on new nodes |

The handoff is an ordinary snapshot without reports and totals, so no second format exists. Both sides then drop the other's
cohorts and robot statuses, and keep all deduplication records. Segments stay with the parent, and a query for a site visits
its ancestors. A parent waits 250 ms after the view changes, so that gateways reroute before it starts to refuse frames.

## What failed

- A retried split uses a new generation, and nodes delete the groups of the earlier attempt. Those groups answered the
  readiness check just before their deletion, the split was committed, and the new partitions never had members: 3 of 400
  whole-cluster seeds. Requests now carry the generation that they expect. The first 150 seeds had passed.
- A leader ignored the log clock of its own state. The child's state jumps to the parent's clock, which would have frozen
  its time. This was found by reading.

## A related trade-off

A new replica now votes only after it has copied the segments. A second failure during the copy therefore stops the
partition, where it used to continue. In return a node is not ready, and so no automation replaces the next disk, while it
lacks confirmed reports.

## At 42,000 robots

With 600 robots, the moving sites' summaries wait for 0.65 s, which is the drain delay, two commits and the clients'
reconnections. With 42,000 they waited for 2.4 s, also in the split without a killed node, and freshness p99 over the storm was
1.8 s. Cold code sets the rest: 170 ms for the parent's split, 120 ms for serializing 2.5 MB, 510 ms for the child's
parsing and 80 ms for its first configuration and counts, plus four collections of 50 to 90 ms. A handoff with only the child's
robots would halve the parsing, but must keep every robot that may still send reports from the child's sites. It was not built.

## Warming up the handoff

A harness applied the handoff of 42,000 robots in a new JVM, on three busy cores. Thread CPU time in milliseconds, from three
alternating runs:

| Change, on top of those above it | Opening the handoff | First counts | First second of frames |
|---|---|---|---|
| None | 864, 622, 931 | 220, 184, 238 | 461, 296, 448 |
| Keep each robot's parsed snapshot instead of building it again; look robots up by id | 789, 781, 841 | 195, 201, 194 | 446, 431, 404 |
| **Three splits of 8,000 synthetic robots before the replica votes** | 297, 388, 1,039 | 56, 58, 76 | 287, 317, 571 |

The first change is within the noise. The warm-up adds 2 s to the command, once per process, and no summary waits for it.
The child also holds batches until its handoff arrives. It had refused them, so each gateway reconnected every 50 ms. That gain was not
measured by itself.

On virtual machines, all three took freshness p99 from 1.8 s to 1.1 s, and the longest wait from 2.4 s to 1.8 s, in one run each.
What remains is the drain delay of 250 ms, about 300 ms on the parent, the child's parsing with collections of up to 190 ms, and
the repetition after the kill. A shorter drain delay would meet the target, but a frame that misses it makes its robot reconnect.
Ending the drain once every gateway has confirmed the new routing was not built.

## A shorter drain delay

Of the 250 ms, 110 covered a gateway's flush interval. Gateways now flush when the routing changes, so 140 ms leave the same margin.
Two runs had a freshness p99 of 815 and 679 ms and a longest wait of 1.4 and 1.3 s, and the robots' dial rate did not rise in the splits.
Their storms lasted 60 s instead of 45, which by itself lowers the percentile, so the longest wait is the fairer comparison.

## The last run with 42,000 robots

`scenarios/load/partition-split.yaml` splits twice in a report storm, with an ingest node killed in the second split. One run
of `f741acb2` with 42,000 robots on 16 virtual machines (seed 8107, the parent's leader killed by a script during the second command)
lost no report and counted none twice. The commands took 3.1 and 2.0 s, which includes a warm-up on the new replicas.
Freshness p99 over the 60 s storm was 679 ms, against a target of 1 s, and 1.2 s in its worst 5 s: the summaries of the sites that move wait for up to 1.3 s,
while their state is handed over. The robots dialed 108 to 158 connections per 5 s during the splits, and about 170 before them.
The simulated robots lagged by at most 66 ms.
