# The replaced key of a validator that later moved counted as an offline holder

**Found by** an independent model tester (history fixes).

**Symptom.** A validator replaced its key, and later its address. Nodes that lacked pruned blocks stayed `backfilling`, which blocked every change.

**Cause.** The [claim of a former key](former-holder-not-counted.md) was accepted only if the last addresses of both keys were equal.

**Fix.** Every address of the new key counts, and so do those of the other former keys whose claims are accepted.

**Cost.** None. A node that replaces its key and its address in one change shares no address with the old key, which then needs `follower.refused_keys`.

**Still open.** That case no longer affects [blocks that were lost before the change](dead-validator-revives-lost-blocks.md). For the others, two designs were considered, and neither was built.
Accepting the claim of a validator with the same name would let a faulty successor on another machine hide the only holder, which the operator might then destroy.
A claim that the old key signs is sound, but needs a new field in the reports, and signatures that are stored and chained, because the runbook removes the old key.

**Tests.** ~~`TestNodeThatHasMovedStillClaimsItsFormerKeys`~~. ~~`TestNodeThatChangedItsKeyAndAddressAtOnceClaimsItsFormerKey`~~ is an expected failure.

**Superseded.** Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).

**Current tests.** `TestOperatorGivesUpTheHistoryOfADestroyedValidator`.
