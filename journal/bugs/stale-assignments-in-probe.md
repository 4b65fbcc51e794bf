# The dashboard showed old assignments during a probe

**Found by** a model tester of the dashboard.

**How it showed.** For over a minute, 11 of 40 cohorts had the wrong model, with no banner. The page said "Promoted on 500 robots" while 274 ran the model.

**Cause.** Cohorts were read again only after a decision or a change of the fleet's size. A probe's next period is neither, and nor is an import that moves robots.

**Fix.** They are read again whenever the decision log advances. The page shows how many cohorts run the old model for a probe or swap, and how many robots of a promotion last reported the model.

**Test.** `dashboard-freshness.test.js`, with a real import. It imitates a probe's period by a log entry and edited responses.

**Cost.** An open rollout page reads the cohorts after every log entry, at most once a second, and one round trip later when it opens.
