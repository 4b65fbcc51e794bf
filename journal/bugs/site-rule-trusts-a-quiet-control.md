# Controls far below their baselines rolled back a good site

**Found by** a model reviewer, from the log of a false rollback.

**Cause.** The site rule compared the canaries with the site's controls alone. If those had almost no events, canaries at their usual rate looked ten times worse.

**Fix.** The canaries must also have twice the events that their baselines predict.

**Test.** `SiteRuleTest.ignoresUsualCanariesBesideControlsThatAreFarBelowTheirBaselines`.

**Remains.** The trial that gave the lead, 1 of 400 good rollouts at 2,000 robots, is still rolled back at one site by a rule named `rate`. Its cause is not known.
