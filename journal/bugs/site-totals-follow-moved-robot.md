# A robot's totals followed it to another site

**Found by** a model tester of the reports part.

**How it showed.** After a move, `report totals --site` charged 40 takeovers in berlin to paris, and disagreed with the exports.

**Cause.** The totals of a site were the lifetime counters of the robots that were there now.

**Fix.** When a robot's reports change their site, its counters so far are stored under the previous site (`SiteCounter`). Totals by site or robot now also include robots that a restore has removed.

**Test.** `SiteCounterTest`, which compares totals with the stored reports.

**Cost.** Feature level 3. Earlier totals count for the site of the robot's last block.
