# A timeline named a promotion as the cause of a revert

**Found by** a model tester of the dashboard part.

**How it showed.** After a rollback without a majority, and after a lease expiry, the return to the old model was shown as that model's promotion, with its approver.

**Cause.** The cause was the last fitting decision that had been saved by the time of the switch. The rollback was saved later, and the old promotion fitted.

**Fix.** A revert records when its order was issued, and counts from then. Decisions from before the assignment of the previous model are ignored, so a lease expiry has no decision. Nor has an order that only a robot kept, if it is saved after the switch.

**Test.** `TimelineBuilderTest`, and `timeline.test.js` with a real agent and browser.

**Cost.** `Origin.order_epoch_millis` needs feature level 3.
