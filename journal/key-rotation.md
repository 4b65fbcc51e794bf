# Rotating the root keys

## Problem

A model that tried 9eedafde as a user kept a copy of the operator directory, followed every documented step, and still rolled back a rollout with it.
The person on call had to hold that key, and every controller holds the robot key. A leak meant a new cluster and 42,000 enrollments.

## Decisions

The chain follows "Update the root role" in the specification of The Update Framework (`tuf-spec.md` at 01f8118f): version N+1 is signed by keys of N and of N+1, versions are
consecutive, and the client persists the result. We left out expiry, because no clock may block a rollback, so a client that is kept from new versions does not notice. We added a digest of the
predecessor: an agent of 9eedafde that enrolls mid-chain has only certificates, and must later be able to trust the earlier documents too.

| Question | Chosen | Rejected |
|---|---|---|
| Who signs the next version | The operator and node keys together | Any two of three: `authority/` alone could then appoint an operator key and put code on robots. The operator key alone: it is the one that leaks |
| Models of the old key | The retirement lists their digests, 32 bytes each | Signing every manifest again: a restore brings the old signatures back, and robots would refuse their fallbacks. Trusting the old key for "old" models: it can backdate |
| Offline robots | The new node root is cross-signed, so HTTPS verifies, and the renewal returns the chain | Fetching the chain without verifying TLS: safe in itself, but API clients and a node that missed the rotation need the cross certificate anyway |
| Their old certificates | The enrolled key's fingerprint decides | Accepting the old root for renewals: its holder would turn a forged certificate into a genuine one |
| Agents of 9eedafde | Everything that robots verify keeps the previous keys until the retirement | Two signatures on each message. These agents read only the first certificate of a chain, so cross-signing does not help them |
| Where a node keeps the chain | In its own file, and the leader saves it again | Only in the log: a restore would reinstate the leaked key |
| New node keys | The command sends fresh ones to the addresses in `cluster.yaml` | Certifying the existing keys: the cluster directory has held them, so they leak with it |
| Emergency keys | A TLS client certificate. The gateway builds and signs the order | Orders that the person signs: robots would need a revocation list, and the holder could choose order ids and sign recalls |
| Their revocation | The record of a token, which gateways already know and return after a restore | An entry in the chain: a revocation would need the offline keys |

## What the first design missed

- A gateway closed the connection of a robot that held an order it could not verify. After a retirement and a restore, that would have locked out every robot that returns an old rollback.
- A controller that is cut off during the retirement still signs with its previous identity. The gateway now signs such an order again, since the sender could have signed any.
- After the retirement of the node root alone, an enrollment hands out the new node root and the previous operator root. No version has both as current, so the anchor is a version that trusts both.
- A site cache never connects to a gateway, and robots with new certificates would have kept it from downloading, and so from hearing of the rotation. It polls.

## Measurements

Three servers and 100 real agents in one process shared two cores, with 1,000 reports a second and a rollout at 100%. One server was killed during `trust rotate`: the leader in the first run,
a follower in the second.

| | Run 1 | Run 2 |
|---|---|---|
| `trust rotate`, including its 10 s wait for the dead node | 17 s | 17 s |
| Until `trust status` then showed every robot as current | 12 s | 10 s |
| `trust retire`; until every robot was current | 5 s; 27 s | 6 s; 29 s |
| Robots that left the candidate, or enrolled again | 0 | 0 |
| Reports stored | 117,074 of 117,100 after 8 s, and not read again | 161,300 of 161,300 |
| `rollout rollback --wait` before; after the rotation | not run; 17 s | 21 s; 19 s |

The two cores bound all of these times. The pacing of 100 to 200 renewals a second has not been measured on a large fleet: the robots of `koru sim run` do not renew, and so cannot follow.
