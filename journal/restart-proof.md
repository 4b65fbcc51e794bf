# Proving a disk current from volatile memory: rejected

## Problem

The [restart rule](restart-rule.md) stops a group of three when one node is down and another restarts, because the restarted
node cannot know that its disk is not an older copy. On `1197fe1` that also stopped rollbacks, for as long as anyone watched
(30 minutes).

## The idea

A process restart does not clear tmpfs. If a replica wrote its term and last entry there after each fsync, a restarted
process could compare that marker with its disk, and vote at once when they agree.

`specs/restart-proof.pml` needed four rules before it held for ordinary restarts (4,673,817 states):

| Rule | Counterexample without it |
|---|---|
| Write the marker before responding | The node votes, crashes before the marker, gets its old disk back and votes again |
| The disk must have the marker's entry and term | A restored directory passes |
| Write no marker while recovering | The first restart marks an old disk, and the second trusts it |
| Never vote in the stored term | Votes are not stored, so the node votes twice |

## Why it is unsound

With all four, two histories still elect two leaders in one term. The existing rule is safe in both. `specs/check`
reproduces them.

- **`MEMORY_SNAPSHOT`.** A virtual machine is saved with its memory while the service is stopped. The node then runs and
  votes. Restoring the machine brings back the old disk together with a marker that matches it, and the node votes for
  another candidate in the same term. A marker on a container's writable layer behaves alike.
- **`FOREIGN_WRITER`.** Another container, host or release runs the directory and votes, without updating this host's
  marker. A copy from before that is restored here, and matches the stale marker.

Both are things that operators do during an incident, and a node cannot detect either. The marker would not help after a
power loss, which is the common way for several nodes to restart.

## Decision

Keep the rule. The urgent half of the problem needs no vote at all: [revert orders](revert-orders.md). For the rest, the
override became one command for the cluster. It is refused if a gateway or ingest node has a view with a later stamp than
the logs of a majority of the controllers. Gateways keep their view on disk, so that check survives a power loss of every
node. It says nothing about nodes that are unreachable, and it does not cover the partitions' logs.
