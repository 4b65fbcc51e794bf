# Fencing a deposed leader

## Problem

A deposed leader's delayed "advance" must not activate a model after its successor has saved a rollback.

A fencing token, the usual answer, protects a resource that has already seen the higher token. A robot that is cut off
with the old leader has not. Stamps are therefore necessary but not sufficient.

## Options

`specs/fencing.pml` has one robot, two leaders, three nonces, unbounded delays and a robot clock that can run slow. Each
row removes one rule from the full design.

| Without | Counterexample | States until found |
|---|---|---|
| The stamp check | A delayed advance replaces the rollback on the robot. | 16 |
| Quorum confirmation | The deposed leader keeps issuing grants. | 89 |
| A confirmation that starts after the nonce | A round from before the election vouches for a later nonce. | 126,571 |
| Grant expiry | A valid grant is delayed past the rollback. | 139,445 |
| The takeover wait | The successor saves the rollback while a grant is alive. | 113,967 |
| The clock margin in that wait | The same, on a robot with a slow clock. | 133,984 |
| The lease | A robot without contact runs the candidate indefinitely. | 139,331 |

With all rules, none of the 1,507,210 states violates a property.

A leader lease would save the confirmation's round trip, but would put server clocks into read safety. Read-index
("Consensus: Bridging Theory and Practice", section 6.4) costs one heartbeat round for all waiting robots together.

## Choice and price

A grant's lifetime runs from when the robot *sent* its nonce, on the robot's own clock. A majority confirmed the old
leader after that, so the successor's election is later than the start of every old grant. Waiting one lifetime outlasts
them all without synchronized clocks.

- A rollback right after a failover is delayed by `grant_ttl` plus the margin. A shorter lifetime would reduce that, but
  robots on slow links would miss their grants.
- Under one leader, a grant issued just before a rollback can be used for up to `grant_ttl` after it. Closing that window
  would delay every rollback by as much, so the model checks the bound instead.
