# The replaced key of a validator that later moved counted as an offline holder

**Found by** an independent model tester (history fixes).

**Symptom.** A validator replaced its key, and later its address. Nodes that lacked pruned blocks stayed `backfilling`, which blocked every change.

**Cause.** The [claim of a former key](bug-former-holder-not-counted.md) was accepted only if the last addresses of both keys were equal.

**Fix.** Every address of the new key counts, and so do those of the other former keys whose claims are accepted.

**Cost.** None. A node that replaces its key and its address in one change shares no address with the old key, which then needs `follower.refused_keys`.

**Test.** `TestNodeThatHasMovedStillClaimsItsFormerKeys`.
