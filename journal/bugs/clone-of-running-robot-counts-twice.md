# Reports counted twice if the copy of a running robot connected first

**Found by** a model tester of the reports part.

**How it showed.** 22 reports were stored for both the copy and the original, and 5 takeovers were totalled as 10.

**Cause.** Another owner of a boot was looked for only when the sender called it an earlier boot. For the original it was the current one.

**Fix.** A robot that is the first to send an earlier boot adopts it. A robot that runs an adopted boot takes its stored and scored ranges, and so becomes the owner for later blocks of both. Searching the site for each new boot was rejected, because it is quadratic at the start of a fleet.

**Test.** `ClonedRobotTest`.

**Cost.** Feature level 3. Each robot keeps the ids of its last 8 adopted boots.
