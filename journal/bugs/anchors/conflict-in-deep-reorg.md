# A conflicting anchor in a deep reorg was not recorded

Found by an independent model tester (external view).

**Symptom.** A conflict in the first block of an 80-block reorg left `anchorConflictCount` at 0.

**Cause.** The tracker ignored blocks over 70 below the pin, even on a branch that it had never scanned.

**Fix.** It scans new blocks and keeps possible conflicts for the whole spent window, in which a claim is valid, and keeps no anchor beyond it.

**Cost.** More anchors are verified during a catch-up.

**Test.** `TestConflictAtTheStartOfADeepReorgIsRecorded`. With the fix disabled, each named test failed. The tester's scenario passes with it.
