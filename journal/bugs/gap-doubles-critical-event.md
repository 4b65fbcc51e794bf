# A gap doubled a critical event

**Found by** a model tester of the robot part. It is the same bug as [gap-counts-critical-event-twice](gap-counts-critical-event-twice.md).
