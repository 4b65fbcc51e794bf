# Suspected bugs and unexplained failures

Reviews had named four faults that no run had shown. The first three were reproduced by a test before their fix.

## `rollback --wait` without an end

A gateway sends a directive only when a cohort's desired state changes, and a robot confirms a rollback with a directive's stamp.
A retry and its rollback return a cohort to the state that it had before. A gateway that skipped both, for example while cut off,
sent nothing. `DesiredStatesTest.desiredStateNeverRecursAcrossAWithdrawal` found such a history.

| Option | Verdict |
|---|---|
| Send every robot a directive after each withdrawal | The rollback of one cohort would cost a fan-out to the fleet |
| Put the stamp in acknowledgements | Every log entry would cost an fsync on each robot |
| Put the last withdrawn rollout's id in the desired state | Chosen: 9 bytes per directive, and no change in gateways or agents |

## Two addresses of one gateway

A gateway keeps one session per robot. So the standby's `Hello` closed the active session, the standby took over, and the
agent opened the next one: 189 sessions in 10 minutes of virtual time. The agent now compares the names in the certificates before
it sends `Hello`, which gives one session and two handshakes. It does not remember which addresses are aliases, because a
load balancer or DNS name can lead to another gateway next time. When all of them are, it waits 10 to 20 minutes.

## A damaged known-good file

The downloader always replaced a corrupt file, but nothing asked it for the known-good model. A second stager would verify that
in parallel, but two stagers can cancel each other's download of one digest, and the candidate would not wait for its revert
target. So the one stager takes the known-good model first: after a start, a recall or a failure, and once per rollout.
The price is that a canary hashes the known-good model, and a prefetched candidate again, before it activates. A revert never waits.

Damage that occurs while a candidate runs is still found only when the known-good model fails to load. The robot then stops
until the download ends.

## A fault that never struck

If the cluster alarmed before the reference gate, an action with `at: evidence` was cancelled or came after the reverts, and the run
passed. Both now fail the run. Triggering at the earlier of the alarm and the rollback would keep such runs, but would measure
an easier case under the same name.

## One pause detector

The gateway inferred a pause from its scan timer, from each session's last write, and from `PauseDetector`. The detector now
serves all three. It keeps two thresholds: closing every session after 1.5 s would turn a short pause into a mass reconnection, and
attributing disconnections to the gateway only after 3 s would miss the robots that time out from 1.75 s on.

## Failures of the longer checks

| Symptom | Cause | Fix |
|---|---|---|
| Seed 73201784: a partition never recovered | A read error followed the last chunk of a snapshot. The store had the snapshot, and refused each repetition as not newer. Usually the leader's next snapshot ended that, but here it could not commit without this replica | A repeated download completes |
| Seed 73201690: no reaction to a 60-fold rise | In cohorts of up to four robots, the obstruction filter took every rise for one blocked aisle, and dropped most events | It needs no more affected robots than the cohort has |
| `reverts.py 73202`: `--wait` timed out with one unconfirmed robot | A boot that had ended counted as a second agent for 300 s. Its successor's first frame had waited at a gateway while the log's clock stood still, and was dated before the end of the old boot | A boot begins at its first log entry. An overlap under 15 s counts only while both boots report |
| Seed 3548: a robot ignored a grant | The grant arrived on the connection that had just become the standby | The agent uses it |

The third failure left no logs. The seeds had missed it because they checked only that confirmations are true, not that they
arrive. With that check, 4 seeds of an interrupted run failed with the same symptom. The first guess, a stamp that the gateway
never sent, was wrong.

A test of a whole cluster with one hung disk found two more. An idle leader kept its leadership and refused every upload, and
another controller then waited 30 s for that node's copy of the model, as long as the registration may take.
