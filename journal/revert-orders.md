# Revert first, save next

## Problem

On `1197fe1` a rollback reached robots only after a majority had saved it. A failed leader added an election and the 1.1 s
takeover wait. With one node down and another restarted, a promoted model could not be taken off the robots at all.

## Design choices

[reverts.md](../docs/reverts.md) has the result, and `specs/check` a counterexample for each rule.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to send an order | For every rollback and recall | Only after saving has failed: that adds a timeout to the case that matters, and leaves the path untested in normal use |
| Order id | A hash of the request | A random id: a client that races three controllers, or a leader and two followers with one alarm, would create three orders |
| Response before saving | HTTP 504 with the code `reverting`, and exit code 7 | 202 and exit code 0, which were built first: `curl -f` and every script of the first release take them to mean saved |
| Who verifies the signature | Gateways, controllers and robots | Not the robots, because a gateway has a node key anyway. But the first release's agents did verify, and gateways refuse a robot that holds an invalid order |
| An order for a fallback | The directive names the rollout of each fallback | Matching by digest: the rollback of a downgrade would stop a robot whose last fallback is that model |
| Evidence | Passed between nodes only | In the robot's copy: the order would outgrow one packet |

## Failover

A node hosts a gateway and a partition replica too, so the orders alone left most of the delay. These runs had 7,000 robots
and three nodes on one 8-core virtual machine, with takeovers up 60-fold. Each lists `evidence_to_revert` of three
consecutive rollbacks, in ms. The two columns have different seeds.

| Fault | With orders | With the immediate standby too |
|---|---|---|
| No majority | 401, 340, 244 | |
| Leader frozen | 1,830, 1,460, 281 | 736, 234, 569 |
| Gateway frozen | 628, 2,743, 2,087 | 821, 2,192, 212 |
| Gateway cut off | 802, 621, 528 | |
| Partition leader frozen | 3,036, 2,676, 2,653 | |
| Partition leader cut off | 1,192, 1,938, 2,015 | |

- **The tail was a handful of robots.** In the slow runs with a frozen leader or gateway, 99.9% had reverted 0.7 to 2.1 s
  before the last one. The code suggested robots without a standby: a handshake that stalls in a Wi-Fi gap looks like a
  queue at the gateway, and postponed the standby by up to 90 s. Gateways now say when they are quiet. Afterwards no robot
  was more than 800 ms behind the order. In the 2,192 ms run the alarm itself was late; the cause was not found.
- **A gateway that is cut off** looked healthy for 1.5 s, the time that an election may take. Silence from every controller
  and from the partition cannot be an election, so it now counts after 400 ms.
- **The partition client** waited 1.25 s for a frozen leader and then tried one replica at a time. It now asks all after 300 ms.
- **Later failovers were slower than the first** (last row). Handing a partition back to its preferred leader counted as an
  election, which lengthens the election timeout. Transfers no longer count.

The last three changes have deterministic tests, but were not timed one by one.

## A failed measurement

To fit ten scenarios with 42,000 robots into the time available, three or four ran at once on 32 cores, on the guess that each
needs 5. The machine averaged 23 to 29 busy cores, and the simulated robots lagged by 0.5 to 2.7 s. So these figures describe
a saturated machine. They are `evidence_to_revert` in ms, from alternating runs with the onset at 30 s.

| Fault | `1197fe1` | `6a8a5cce` |
|---|---|---|
| Leader killed | 3,530, 1,920, 2,437 | 2,138, 1,368, 1,440 |
| Leader frozen | timed out, 3,070, 4,609 | 1,359, 1,765, 1,710 |
| Gateway killed | | 1,482, 2,190, 1,314 |
| Gateway frozen | | 2,225, 3,656, 1,817 |
| Partition leader killed | | 1,587, 1,633, 1,483 |
| Partition leader frozen | | 2,567, 3,478, 1,283 |

No finished run had a violation. The old stages revert about 31,000 robots and the new ones 22,000.

## Packets

TCP segments on loopback with 7,000 robots, three runs each:

| | `1197fe1` | `6a8a5cce` |
|---|---|---|
| Per robot-second, without a storm | 3.23 | 2.78 to 2.81 |
| Peak per second at the start of stage 3 | 86,000 to 97,000 | 38,000 to 56,000 |
| Extra per rollback | 26,500 to 26,600 | 22,600 to 26,600 |
| Canaries | 5,300 | 3,600 |

Acknowledging only every second frame saved nothing by itself (3.23), because the kernel acknowledged the others. The gain came
with the later change to TCP's own acknowledgements. Per canary, a rollback costs about a third more than before, since
the order and the saved directive are two messages. Part of the lower peak comes from the smaller stage.

## An operator without a majority

`tools/robot_check/test_cluster_loss.py` stops all three nodes, restarts one, and waits for a real agent to reconnect. On
8 cores, the control process had left a promoted model 0.86 to 1.06 s after the start of `koru rollout rollback`, and 0.86 to
1.12 s after `koru model recall` through HAProxy (three runs each).
