# A backlog with over 64 names was never delivered

**Found by** a model tester of the robot part. It is the same bug as [metric-names-overflow-frame](metric-names-overflow-frame.md).
