# A holdback stage left sites without a control

**Found by** a model tester of the gate part.

**Symptom.** Two of eight sites had none.

**Cause.** A site's last control shared a block with the next site, and a block keeps one control.

**Fix.** It stays out of the draw. Sites of one cohort are paired only with each other, as far as the planned count needs.

**Test.** `StageDrawTest.keepsAControlAtEverySiteInAHoldbackStage`.

**Cost.** None.
