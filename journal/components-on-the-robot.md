# Components on the robot

## One supervisor for each component

The agent runs the single-model `ModelSupervisor` once per component. `Component` rewrites each message of the gateway as if the robot
had no other, so selection, leases, orders and fallbacks are written once. All components share one control socket, so
a report counts once and names every component's model.

Only requirements connect the supervisors. A component may always leave a model, and may enter one only if that suits every model that the
others may still be running. So a required model's revert never waits, but its replacement waits for the dependents.

## Harm of another component

With three rollouts on 18 robots (`scenarios/gate/components/small-fleet.yaml`), the incidents of the bad model also fall on the canaries of the
good ones. After the rollback of another component, a gate now waits 8 s with its findings, and drops those whose events ended with that revert.

| 200 trials, seed 2 | Before | After |
|---|---|---|
| Trials that roll a harmless component back | 15 | 0 |
| Harmless rollouts promoted within 5 minutes | 240 of 400 | 400 of 400 |

With two harmful components, the excess incidents did not change (median 300 and 305, and 107 and 109 at a lower rate). A first version
judged at once, from debounced events. It doubled them, because a flood has few such events.

Two harmful components still confounded each other, until gates [attributed their findings](component-blame.md).
