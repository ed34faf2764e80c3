# An exit message made a sole validator restart its chain

**Found by** an independent model tester (operator tools).

**Symptom.** After one flipped bit in the consensus store or `external/identity`, the node advised moving both directories aside. It then began a second history, and answered `null` for a superfinal receipt.

**Cause.** Only a damaged payload log checked whether another validator exists.

**Fix.** Every store that cannot be recomputed does. The message says to keep the directories and restore a backup, and the general one has that condition too, for a node that cannot read its epochs. For `external/identity` it names the one file to delete.
A [later fix](sole-validator-lost-votes.md) refuses a start with empty directories.

**Cost.** None.

**Test.** `TestSoleValidatorStopsAndKeepsTheStoresThatItCannotRecompute` failed without the fix.
