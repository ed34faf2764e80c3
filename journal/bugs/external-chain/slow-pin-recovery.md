# The pin needed minutes after a long split

Found by an independent model tester (external view).

**Symptom.** After a split of 10,000 blocks, the pin caught up in 109 to 149 s instead of 30 s.

**Cause.** Validators attested only the lowest 32 successors, and the next 32 only after that move was final.

**Fix.** They also attest every 32nd of the lowest 992. Proofs of that length were always valid, and votes are sent in messages of the old size, so earlier releases accept both.

One move to the tip was rejected: it would pass the spent window, and conflicting anchors in the skipped blocks could never be claimed.

**Cost.** Up to 62 signatures for a move instead of 32. The time to download and index the other branch remains.

**Test.** `TestPinRecoversFromALongStallInFewMoves`, which failed without the added attestations.

**Regression.** An independent model tester (core) set `spent_window` to 256: one move of 992 blocks then skipped four conflicting anchors, because a claim must be within that window of the pin.
A move now covers at most `spent_window` less `confirmation_depth` blocks (`TestPinMoveLeavesEverySkippedAnchorInTheSpentWindow`).
