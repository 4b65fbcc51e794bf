# Restores that cannot harm a live cluster

## Problem

On `1197fe1`, a copy of a node directory was given spare addresses and restored from a backup. It still knew the live nodes'
addresses, and its first Raft request carried a higher generation. The live controllers discarded their logs, with a saved
rollback. The same backup could not rebuild a cluster elsewhere, and a restore from the middle of a rollout moved robots back
a release.

## Who may supersede a log

| Option | Result |
|---|---|
| Any message of a higher generation (before) | A copy destroys the cluster |
| Ignore higher generations until an operator acts | After a real restore on one node, the other two keep a majority. They answer "saved" for decisions that no gateway follows |
| Halt on any such message | No data is lost, but a copy stops the live cluster |
| **Halt on a response only; discard on `node rejoin`** | Chosen |

A response comes from the address that the replica itself dialled, so it proves that the real member was restored. A request
proves only that somebody has that member's key. The price is one more command per controller in a real restore.

A copy also impersonates its original in the partitions, where the generation is equal. So a node now refuses to start or
be restored if `node.yaml` gives it another address than the cluster has. `cluster drill` goes further and creates new
authorities, so that no handshake with a live node can succeed. It also drops the webhooks, which would have announced the
restore's rollbacks to the live receivers.

## What a restore assumes about lost decisions

The first release assumed that each active rollout had been rolled back, and revoked its model. If it had been promoted
instead, that took the current model off its canary cohorts and blocked `model baseline`. Now a restore ends the rollout and
revokes nothing: leased robots leave the candidate, and robots that accepted it keep it.

That is safe only if lost rollbacks come back some other way. Gateways have the last view on disk, and return its
revocations when they see a new generation. The model sends these as revert orders. The code sends the whole view instead,
because orders cannot carry robot or token revocations, and a rollback of 60,000 cohorts would need dozens of them. A view
older than the backup is ignored, since it can hold a revocation that a retry has lifted.

Taking the known-good models from that view too would save the `model baseline` step. It was rejected: the one gateway that
survives may have missed the last rollback.

## The history between a restore and the baseline

A restore first deleted each cohort's history. An independent reading found four wrong results, each now a test:

- After the runbook's `model baseline`, the model was the cohort's only one. Its rollback changed nothing.
- A rollback revoked the model in every cohort without a baseline, including those that had run it before the rollout. Where it was
  their only model, robots stopped. A returned order caused that without any command.
- A recall that stopped the fleet needed no confirmation, because the cohorts already had no model.
- `--wait` ignored offline robots in cohorts that only a lost advance had reached. After a rebuild it also waited for ever for robots
  that had never connected, at sites that the rollout did not target.

The history now stays in the state without assigning anything, and the baseline resumes it. A fallback from it can have been withdrawn by
a lost decision that nobody returns. The alternative is to have no fallback at all.

The reference model then showed that a baseline is no longer always the oldest entry, and `DesiredStatesTest` that one rollout can now
be withdrawn twice from a cohort.

## Revocations that only robots hold

| Option | Verdict |
|---|---|
| Robots report their revoked model ids | One robot could revoke any model, and an id does not tell a recall from a rollback |
| Sign each revocation in the directive | About 700 bytes per revocation in every first update |
| **Robots keep their last 16 saved orders, and hold them again in a new generation** | Chosen. The existing path verifies, carries and saves them. A robot drops an order whose model is not revoked, which covers rejections and promoted retries |

A robot that was offline during a rollback learns the revocation without the order, so it cannot return that one.

## Ids that a restore frees

Site, cohort and metric ids are indexes, so the next import or definition took those that the backup lacked. Spooled reports were
stored under another site's name. A search for other holders of such ids found five more faults, and each now has a test.

| Holder | Wrong result | Change |
|---|---|---|
| A spooled block | Another site's name, or none | It has the name too. The id still selects the partition that deduplicates it |
| Stored segments | `--site` read only the partition of the new id | After a restore it reads all |
| A gateway's last view | The revocations of a lost cohort were dropped, or given to another | The view has the names. Lost cohorts return empty, and keep their revocations as any empty cohort does |
| A robot's saved order | It rolled back the cohort that now had the id | The order has a 32-bit hash of each cohort's names |
| A robot's fallback | With a new id for the same cohort, the robot stopped instead of using it | The directive has that hash |
| A partition's counts | A new metric got the id of a lost one, with its history and the median that clips its values | Partitions report how many ids they have seen |

| Rejected | Why |
|---|---|
| Skip a range of ids at each restore | The lost count is unknown, and ids index arrays in every node |
| Ids that are hashes of the names | Agents and logs of the first release have the indexes |
| Only take the ids back from a gateway | A rebuild has none. It remains as the only help for agents of the first release |
| Names in orders | At about 25 bytes each, an order would hold 200 cohorts instead of 1,800. Hashes fill only the space that is left, so that limit is unchanged |

After these changes (`5971bd0d`), `OperatorHistoryTest` passed 100,000 new histories (seeds 7300000 to 7399999).

## Stable ids

Repairing each holder left four wrong results. Gateways and robots matched an unsettled order by index, and reverted the cohort that
had taken it. An order that returned before its cohort's import was settled without effect, so the import gave that cohort the
rolled-back model. Agents of the first release got another site's name. A metric defined before the partitions reconnected reused an id.

The common cause was that indexes left the cluster.

| Option | Verdict |
|---|---|
| Skip every id that could have been issued | 100,000 empty cohorts per restore in every array, and two restores of one backup skip to the same id |
| Put the generation in the ids | Exact, but a cohort that is imported again gets a new id, so its rollback and its robots' fallbacks still need keys |
| Match by key in gateways and agents too | Two identifiers in every holder, and none beyond the 500 keys that fitted into an order |
| **Store a hash of the names with each site and cohort, and send only that to robots** | Chosen |

We had rejected hashes because the first release stored indexes. That was a wrong guess: its agents only compare and echo
ids. Its cohorts keep their index as their stable id, so an upgrade costs no robot its fallback, and hashes start above the largest index. The cohort keys
of orders, directives and agents are gone, with the agent's translation of its slots. A hash is computed once, at the import, which also
resolves collisions. Between a lost cohort and a new one it cannot, and their chance is 1 in 2.1 billion per pair.

A site's stable id must still select its partition after any split, so it keeps the index in 17 bits and has 14 for the hash. Current
agents therefore still send the name, which also labels reports that arrive before the site is imported again.

A cohort now takes 4 bytes of an order instead of 1 to 3. The limit for an order went from 6 to 12 KiB, so that no rollback newly needs a majority.
A site id takes up to 5 bytes of each summary and block instead of 1 or 2.

Metric ids never reach robots, but index the partitions' arrays. A definition after a restore now asks every partition for its highest id,
once that has applied the new generation. This replaced a command that the leader proposed in the background. Rollout ids are random, model ids are digests, and
robot ids are valid only with their batch's generation, so these needed no change.

The change altered the seeded runs. `SeedRunTest` then had no violation, but 10 probes where it requires 11. It passed after a rebase onto
changes to the gate, so that bound has little margin.

At `53889cfc`, 100,000 new operator histories passed (seeds 11300000 to 11399999). `recovery.py 11301` and `upgrade.py` had no violation.

## Forced recovery of a partition

Its counts can fall below those from which a stage's tests started, and the manual used to tell the operator to roll back. The
leader now does so when a partition reports a new generation. Comparing only the generation's time with the rollout's start needs
no state, but a fast clock would then end every new rollout. Recording only the generation would end the active rollouts at an
upgrade, for a recovery of long ago. It uses both.

## Mistakes on the way

- After a rebuild, `--wait` took a robot without a status for one that had never connected, although it ran a promoted model.

- Halting on any `IOException` from a snapshot parser halted replicas for good after one transient read error, in 3 of 450
  whole-cluster seeds. Protobuf wraps the disk's error. The loader now watches the stream itself.
- `cluster start` hung after a restore when a halted controller answered its status queries with "no majority". A
  controller now also reports a leader that a peer knows.
- Gateway views were first going to be written only when their content changed. The stored stamp would then be older than
  the robots', and agents of the first release would ignore a revocation sent under it.
