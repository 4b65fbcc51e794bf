# Withdraw first, then prove with periods that end on events

The gate of `9eedafde` waited for strong evidence before a probe, and then gave a third to a half of the suspected cohorts the candidate for fixed periods.
A withdrawal is cheap and reversible, so it now needs only moderate posterior odds. Only the rollback needs a proof, and its returns end at their first events.
[The gate](../docs/gate.md#detectors-and-probes) describes the result.
