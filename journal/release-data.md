# Testing that a release's data still opens

Nearly every stored format changed at once, and each module's own migration tests could share a wrong idea of the old bytes.

| Option | Why not, or why |
|---|---|
| Build old messages in the test | Shows what the author believes that the release wrote |
| A recorded cluster directory on real processes | Needs private keys in the repository and fixed ports, and the robot certificates expire after a year |
| **Recorded data directories on the simulated runtime** | No keys, ports or expiry. The expected values are the release's own API responses |

A short run takes no snapshots, and a long one is too large. So there are two recordings: one by the unmodified release, which has
every command as a log entry (560 KB), and one with its snapshot intervals lowered to 4 KiB (197 KB).

Credentials and old agents need real processes. `tools/promise_check/upgrade.py` builds the release from the history and upgrades
it under load. It uses the Python recorder, not the simulator's history checker: the simulator's coordinator joins a cluster as a
node, which servers of another feature level refuse, and its robots contain the current agent.

## The second release

7ed38c35 has the same two recordings. They cover few log rules, and level 3 changed many of those. So that release also applied 60 random
operator histories, with half of the reverts as orders and with freezes, and wrote the commands and the resulting states.
`UpgradesTest` replays them, which fails if a new rule is not limited to level 3.
