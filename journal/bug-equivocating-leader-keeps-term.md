# A leader with two signed proposals kept its term

**Found by** `TestHonestValidatorsTolerateEachLie`, which once waited 4 minutes for the end of a term of `twins`. Blocks and receipts continued.

**Cause.** All three honest validators logged the conflicting votes, but only two complained. A validator complained about a second proposal, but not about the leader's notarize vote for one, although both have the same signature.

**Fix.** The first proof of a validator's conflicting notarize votes causes a complaint if it leads that term. A validator that never sees the second signature still has no cause.

**Test.** `TestFaultyLeaderCausesAComplaintAtOnce`.
