# A retired or revoked robot that still ran got no rollback

**Found by** the project's acceptance runs.

**Symptom.** The robot reached the gateways, was refused, and kept a promoted model after its rollback.

**Cause.** The rejection was the gateway's only answer, and the view did not have a retired robot's cohort.

**Fix.** The view lists each retired robot's last cohort. Before its rejection, the gateway sends a directive with that cohort's
revocations, including those of unsaved orders, and with no model to enter. All released agents apply such a directive, which a cohort
id in the robot's `Hello` would not have achieved. A refused robot reconnects at least every 3 s, and gets the directive only if a cohort's
state has changed since its stamp or an order is unsettled.

**Test.** `RefusedRobotTest`.

**Cost.** One section of the view, which needs no feature level. A revoked key can read its cohort's site name and revoked digests.
The robot cannot confirm the revert, so `--wait` still exits with 10. A robot that a restore has erased from the inventory gets the directive of its last promotion's cohort, if the backup has that cohort.
