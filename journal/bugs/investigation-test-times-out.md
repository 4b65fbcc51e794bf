# The browser test of an investigation timed out on busy cores

**Found by** a model reviewer, in one run of the dashboard's checks beside other jobs.

**How it showed.** `investigation.test.js` saw no chart within 120 s.

**Cause.** That time includes the start of 1,200 simulated robots, which is bound by CPU time: their certificates, TLS connections and downloads. On three shared cores, the rollout started after 29 s and the chart appeared after 45 s. On one core that a build also used, the failure repeated: 740 robots had connected after 128 s, and no rollout existed for the page to show.

**Fix.** None: the product and the limit are unchanged. `.ci/checks/dashboard` runs one test file at a time, and needs a few cores to itself.
