# `robot worst` failed while an unrelated partition was down

**Found by** a model tester of the reports part, from the code.

**How it showed.** The ranking of one site, and the saving of a rollout's rankings, needed an answer from every partition.

**Cause.** A robot leaves its events behind when it moves, so all partitions were always asked.

**Fix.** They are asked only if a robot has ever entered or left the scope, or after a restore, which can have lost that record.

**Test.** `WorstRobotsTest`.

**Cost.** None.
