# Repetitions of old anchors prevented the resumption after a pruned gap

**Found by** an independent model tester.

**How it showed.** A stranger published a copy of an old anchor every few Bitcoin blocks. A custodian and signers that returned beside pruned nodes paid nothing until the copies stopped.

**Cause.** A repetition was recognized only by its original, but the state drops most anchors that are over 512 Bitcoin blocks old. The copy became the lowest recent anchor, and linking it needed the pruned headers.

**Fix.** A pending anchor at or below the last accepted height is not recent. Accepted anchors still count, because omitting them would shorten the 18 blocks of [the safety argument](../../decisions/resume-after-pruned-gap.md).

**Also checked.** The originals of the anchors in the gap are pending, and so are never dropped. A certified checkpoint of the gap that was never mined counted as recent, once, when someone published it, until [a later fix](resumption-waits-without-end.md). So did each repetition of a conflicting anchor above the last accepted height, which needs an earlier theft of a quorum's keys.

**Cost.** None.

**Test.** `TestRepetitionOfADroppedAnchorDoesNotPreventTheResumption` in `internal/lend/custodian` fails without the fix.
