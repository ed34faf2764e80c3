# A second rotation made the loan book unreadable

**Found by.** An independent model tester (lending).

**Symptom.** With 32 full positions in a second migration, `positions`, `keys`, `reconcile`, `migrate` and `audit` ran out of gas.

**Cause.** Pages had a fixed length, and the cost of a deposit grew with each migration, because a check walked all its predecessors.

**Fix.** A page or an audit that runs out of gas is halved, with every contract version. Version 3 ends the walk at the first output that proves the depth, so confirmed migrations add no cost.

**Elsewhere.** The custodian's sweep uses the same listing. Its audits have 16 accounts, and are not split.

**Cost.** Failed calls before each split. `lend audit` can send several transactions.

**Tests.** `TestPageThatExceedsTheGasLimitIsReadInParts`, `TestAuditThatExceedsTheGasLimitIsSentInParts`, `TestConfirmedMigrationsDoNotAddToTheCostOfARecheck`.
