# Harm in late reports caused no probe or page

**Found by** a model that tried `9eedafde` as a new user.

**Symptom.** Two robots had 180 collisions on a promoted model during an outage. All were stored after the reconnection, and the spec made two critical.
Nothing followed, and `rollout explain` said "advance, harm 0%".

**Cause.** The tests date events by their arrival, so they omit data that is over 60 s old. Critical events ended at the promotion. Nothing else read that data.

**Fix.** Partitions keep stale events and working time by the time of their occurrence, and the gate [tests them apart](../late-harm.md).

**Test.** `LateHarmTest`, and `SiteOutageRunTest` with whole clusters. They fail with the patch `tools/mutations/gate-late-harm.patch`, which removes the test of late data.
