# A deep reorg rebuilt the output index

Found by an independent model tester (external view).

**Symptom.** After a reorg deeper than `spent_window + 256`, every validator indexed the external chain again from height 1. The pin stalled for 87 s on a chain of 8,600 empty blocks. Local blocks continued, and no answer was wrong.

**Cause.** The index had deleted the records that were spent before that depth. The bodies of the old branch name those outputs, but not their values, scripts or heights.

**Fix.** Each merge saves the versions that it deletes in an undo file, which is durable before the deletion is. For a fork below the floor, the index writes the newest files back, then lowers the floor in one commit, and holds it until the old chain is no longer needed. A branch that the floor once truncated is never extended again, because it has stale records above its tip.

Two other designs were rejected. Keeping every spent record in the tables makes each merge rewrite them. Undo data for each block misses the versions that a repeated txid or another branch supersedes.

**Cost.** 96 bytes of disk for each spent output, or 0.8 MB for a full block, and one synced file for each merge step. The catalog has two optional fields, and its format version is unchanged.

**Pruning nodes.** They keep the undo files down to the pin of their first retained block. `TestDeepReorgWithinTheRetainedBlocksNeedsNoBodyBelowItsFork` and `TestTrimmedUndoLogStaysBoundedAndServesItsLowestFork` cover that.
On real processes, a pruning validator downloaded 1,386 bodies for a reorg of 1,380 blocks.

**Still open.** A fork of any depth needs every spent record, which no bounded disk holds. So a pruning node still rebuilds for an older fork, as does a node whose log starts above the fork, after a snapshot or an upgrade. `TestDeepReorgOnAPruningNodeNeedsNoBodyBelowItsFork` is an expected failure.

No fix exists from the node's own disk. Two chains can differ only in the values and scripts of outputs that were created below the fork and spent above it, so a node that can undo both must store all of those, and their number grows without bound.
External peers cannot supply just these records either: an input names a txid, and the peer protocol finds neither a confirmed transaction nor its block by txid. So the node must read bodies below the fork.
Only a validator that does not prune could supply them, and a network need not have one.

**Test.** `TestDeepReorgNeedsNoBodyBelowItsFork`, which failed without the log. `TestRepeatedDeepReorgsGiveSameAnswers` compares random reorgs with the naive view, and `TestCrashAtAnyWriteKeepsTheUndoLogComplete` crashes at each write. In the tester's scenario each validator now downloads 401 bodies, and the pin moves after 4 s.
