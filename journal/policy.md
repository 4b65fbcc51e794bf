# Where the policy is checked

An operator token could promote a model to the whole fleet in 5 s. Forbidding `--override` would not have stopped it: a single
stage of 100%, every site as a pilot, a rate ratio limit of 100, a day of warm-up, an irrelevant metric or a watch of zero
seconds each skips the gate too. The default policy bounds all of these.

The first plan was to check in the state machine, like every other validation. But the check parses a specification whose
defaults change between releases, so a replayed entry could be accepted by one release and refused by the next. It also has to
run on a follower that sends a revert order without any log. So it is a pure function of state and command that runs before the
proposal. A policy change that commits between the check and the append is ordered after the command, which is correct for
concurrent requests.

## Signing keys

Letting the controller countersign a pipeline's model would have worked with old agents, but puts the fleet's key on servers.
An X.509 certificate under the operator's root would also have made the pipeline a TLS peer of the operator kind. So the operator
signs a plain statement about the key, and each manifest carries it. Robots do not learn of revocations: a stolen, revoked key is
harmful only together with a compromised controller.

## What a trial with limited tokens found

| Finding | Change |
|---|---|
| A confirmed import could move the whole fleet into one canary cohort | Beyond 100 robots or 10% it needs an override. Repeated small imports still can; each is audited |
| A site's token could post incidents for other sites | The selector applies to them |
| That token had to name each of its cohorts to roll back, and could not on the dashboard | A rollback takes a selector. One that matches nothing is refused, because an empty list means the whole rollout |
| The manual's own policy refused its own spec, by adding the pilot sites to the percentage | They count toward it |
| `allow_unwatched` has no effect, but needed an override token, so released specs were refused | The rule is gone |
