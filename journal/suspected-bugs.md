# Four suspected bugs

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
