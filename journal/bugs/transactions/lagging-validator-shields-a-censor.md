# A lagging validator shielded a censoring leader

**Found by** random seed 934 of the simulation: a leader of four validators proposed empty blocks for 5.5 s.

**Cause.** With four validators, a wait is adopted from three reports, and three complaints end a term. One honest validator was 5 s behind, so it could neither count the blocks nor adopt the reports of the other two.

**Fix.** A validator that is too far behind to lead adopts a wait from f+1 reports, of which one is honest.

**Cost.** f liars and one mistaken witness can end an honest leader's term while f further validators are that far behind.

**Tests.** `TestLaggingValidatorAdoptsAWaitWithoutTheMargin` and the simulated case "censorship beside a validator that is far behind".
