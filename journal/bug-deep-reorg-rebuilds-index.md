# A deep reorg rebuilds the output index (open)

Found by an independent model tester (external view).

**Symptom.** After a reorg deeper than `spent_window + 256`, every validator indexes the external chain again from height 1. The pin stalled for 87 s on a chain of 8,600 empty blocks. Local blocks continue, and no answer is wrong.

**Cause.** The index has deleted the records that were spent before that depth. The bodies of the old branch name those outputs, but not their values, scripts or heights.

**Not fixed.** Two designs were considered, and neither was built:

- Keeping every spent record adds about 0.8 MB for each full block to tables that merges rewrite again and again.
- An undo file for each pinned block needs a floor that can fall during merges and across crashes. A node that started from a snapshot or an upgrade would lack the files, and still rebuild.

**Test.** `TestDeepReorgNeedsNoBodyBelowItsFork`, an expected failure.
