# A notice made an open approval dialog fail

**Found by** a model tester of the clients part, from the code.

**How it showed.** If the gate saved a notice while the dialog of an approval, acknowledgement or resumption was open, every confirmation was refused.

**Cause.** The dialog names the revision at which it opened, and a notice raises the revision.

**Fix.** The revision advances over notices that directly follow it. Any other decision still refuses the action.

**Test.** "a notice does not outdate an open approval dialog" in `dashboard-freshness.test.js`.
