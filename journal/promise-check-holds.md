# Promise check with pins, a site node, the queue and failed disks

The tester is a model that wrote none of Koru's code. All runs used `8604089c`, real processes, 2 to 18 robots and `-XX:TieredStopAtLevel=1`.
They shared eight cores of a machine with a load of 70 to 300, so the times say nothing about scale. No run showed a wrong answer or a loss of confirmed data.

## Promises and faults

The last four rows used a temporary script on the harness of `tools/promise_check`, which was not kept.

| Source | Promise | Faults |
|---|---|---|
| [Guarantees](../docs/guarantees.md) | P1 to P5. Each critical event counts once | Those of `run.py` and `critical_events.py` |
| [Components](../docs/components.md), [holds](../docs/holds.md) | Components are independent. Guards work offline, and a probe decides | Those of `components.py` and `holds.py` |
| [Pins](../docs/holds.md#pins) | A pin is saved, affects one robot and excludes candidates. It ends at its time, on command, at a recall, or after 120 s without contact | A leader kill after each step, a cut uplink, a kill of all nodes |
| [Site node](../docs/site-node.md) | A command or flood holds the site offline, also a robot that connects later. The hold survives restarts, is reported, and ends for good | A cut uplink, and kills of the site node, the agents and the leader |
| [Queue](../docs/components.md#the-queue) | Entries are saved, and start once and in order. A removed one never starts | A leader kill after or during the request, and within 0.4 s of the preceding rollback; a kill of all nodes |
| Failed disks | P1, P3 and P4 | `RLIMIT_FSIZE` of 0 on the leader, a follower or all nodes, then a node kill and an agent restart |

## Runs

Wherever reports were compared, each confirmed one was stored once, and the missing ones were within the gaps. Writes are confirmed token creations, none of which was lost.

| Run, seed | Reports sent, in gaps | Writes | Result |
|---|---|---|---|
| `run.py` 13101 | 233,361, 278 | 3,989 | No violation. The last lease ended after 118.6 s. The exports without each node were equal |
| `components.py` 13201 | 59,456, 2,099 | 4,340 | No violation in all six scenarios and 117 expectations |
| `critical_events.py` 13401 | 79,530, 0 | 1,679 | No violation |
| `holds.py` 13301 | Unchecked | Unchecked | **2 violations, from the script. Stopped** 11 minutes after the reconnection. Both sites paged after about 3 s, and the harmed one was rolled back after 420 s. The other's probe had not ended |
| Pins 13501 | Unchecked | Unchecked | 13 expectations held. **Ended early, because an agent had died** |
| Pins 13502 | 31,408, 37 | 1,313 | No violation. A pin of 40 s ended after 40.7 s, and an offline one after 118.6 s |
| Site 13701 | | | **Did not start**: the script named its site `site`, which the import refuses |
| Site 13702 | 51,072, 178 | 2,473 | No violation. A flood was held 15.2 s after the node's restart |
| Queue 13601 | 32,812, 0 | 1,949 | No violation. Each rollout ran 3.7 to 6.7 s after the leader's death |
| Disks 13801 | 22,844, 92 | 2,145 | **1 violation, from the script.** The exports without each node were equal |

The temporary script inserted one wrong switch for each of its 48 expectations, and dropped, duplicated and altered a row of each of its four exports. The checkers detected all 60 corruptions.

## Findings

- **Product: the lease watchdog killed an agent that had already ended its lease** (13501, at a load of over 200; not in 13502, nor in `run.py`).
  The agent logged the revert, and saved its state 0.1 s later. The watchdog reported it as frozen 0.8 s after the revert, and the agent was then gone. The robot stayed on its known-good model.
  The probable cause, from reading only: after a withdrawal, `LeaseWatchdog` leaves the watchdog armed for 0.8 s, and kills it from a timer after 0.5 s. `killTree` first scans all of `/proc`,
  here about 700 processes, and nothing writes a further line. It affects only control processes that omit `clock_millis`.
  The agent now closes the watchdog's input instead, which needs no scan. The failure was not reproduced, before or after.
- **Script: `holds.py` floods too close to the guard's threshold**, with a random rate of at most one collision a second against 14 in 20 s. The export shows at most 13 in any 20 s for `harmed-5` before
  its restart, so it was rightly not held, which caused both violations. It was held at its 14th afterwards. The other 11 robots were held in time. The script is unchanged.
- **Script: 13801 expected `reverting`** from a rollback while no disk was writable. The answer was `outcome_unknown`, [as documented](../docs/reverts.md), and the robots reverted all the same.

## Not checked

The clear of a hold's probe and the return after it; `ENOSPC`, slow disks, a failure of only the report disk, and failed disks of robots or site nodes; power loss; partitions between servers;
queued rollouts with revoked tokens or freeze windows; the site detector below a flood; older agents; the gate's statistics; the other scripts of `tools/promise_check`.
