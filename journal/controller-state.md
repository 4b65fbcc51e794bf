# The controller's state and its thread

## Problem

One thread applies the log, scores the gate and sends Raft heartbeats. A million-row import, a plan for 60,000 cohorts, a
snapshot or a dashboard query must not keep it from saving a rollback. A rejected command must change nothing.

## Representation

| Option | Outcome |
|---|---|
| Mutable managers, each with its own validation pass and snapshot code | Not built. Queries and snapshots would run on the thread or copy the state there, and atomicity would depend on every command validating before its first write |
| One immutable protobuf message; a command is a function from state to state | Chosen. A rejection discards a builder. A snapshot, a backup or a query takes a reference to another thread. Unchanged parts are shared |

The cost is that an append copies the list. That is harmless for decisions, but enrolling a million robots would be
quadratic in the audit log, so that log is paged.

## Time on the thread

Thread CPU time from temporary instrumentation, one run each, on a 32-core machine with a load average near 100. The first
row is from `GateRunnerTest` (40 cohorts), the others from the predecessor of `benchmarks/response-times` with 1,000,000 robots and 60,000
cohorts.

| Task | Median | Maximum |
|---|---|---|
| Alarm to proposal (5 samples; the maximum is the first in the process) | 0.3 ms | 6 ms |
| Scoring one partition update | 0.25 ms | 22 ms |
| Applying the first rollback of a process | 17 ms | 18 ms |
| Building and handing out a view | 0.8 ms | 16 ms |
| Applying a fragment of 20,000 inventory rows | 1 ms | 51 ms |
| Applying the start of a rollout | 44 ms | 46 ms |
| Committing an import that adds or moves 1,000,000 robots | 136 ms | 191 ms |

We had estimated 10 ms for the last row, from the cost of copying a million references. The likely cause of the difference
is that the loops run once per process, before the JIT compiler has optimized them; we did not confirm that. It is the
longest that a command can delay a rollback. Building the table on a worker would remove it, but makes application
asynchronous, so we left it.

## Views

The first version resent a whole section when any of it changed. Moving one robot then sent the inventory, about 18 bytes
per robot, from each replica to each subscriber, and a cohort rollback resent the gate plan, about 70 bytes per cohort.
A rollback on the same connection waited behind both. Updates now carry inventory differences, and a plan once per
connection. We did not time this change by itself.

## History import

Sending a week of history for 60,000 cohorts to every partition in one request failed in both runs with the default heap
of 1,400 MB, and took 17 s and 26 s with 4 GB and 5 GB. With batches of 500 cohorts, each sent only to its own partition, it
took 15 s with the default heap. That run had two controller elections. We suspect full garbage collections, which lasted
up to 1.1 s in the first failed run. The million-row inventory import took 11.9, 11.4, 10.6, 9.3 and 7.8 s in these five
runs, on a machine whose other load varied.

## What tests found

- A property test over random command histories found that rolling back an old, promoted rollout left its model assigned
  through a newer rollout of the same model. A revocation now applies to every rollout of the model.
- A model could be the default for new cohorts, be rolled back, and still reach the next imported cohort.
- Authenticating against the applied state was wrong. After a restart without a majority, a replica has applied only its
  snapshot, which can be the one from `cluster init`. It accepted the revoked initial token and would not have known its
  successor, at the moment when an operator needs the restart-rule override. Each replica now keeps its last applied
  tokens in a file.

## Age of scores

A partition states the age of its data when it sends them. After a stalled link or a paused controller, old messages would
arrive looking fresh, and could advance a stage before the messages with the harm were read. Requiring the verdict to last
for a second would only narrow that window. Instead, heartbeats echo the controller's monotonic clock, which bounds when
every later message on the connection was sent.
