# An exit message made a sole validator restart its chain

**Found by** an independent model tester (operator tools).

**Symptom.** After one flipped bit in the consensus store or `external/identity`, the node advised moving both directories aside. It then began a second history, and answered `null` for a superfinal receipt.

**Cause.** Only a damaged payload log checked whether another validator exists.

**Fix.** Every store that cannot be recomputed does. The message says to keep the directories and restore a backup, and the general one has that condition too, for a node that cannot read its epochs. For `external/identity` it names the one file to delete.
A start with empty directories is not refused, because a key from `171c36d` has no record that tells it from a first start.

**Cost.** None.

**Test.** `TestSoleValidatorStopsAndKeepsTheStoresThatItCannotRecompute` failed without the fix.
