# A read at a pruned block failed with "node is syncing"

**Found by** an independent model tester (restarts).

**Symptom.** With `sync.retained_blocks = 512`, a current node answered `pin_getOutputs` at a pruned block with -32002 for up to 15 s, although no retry could succeed.

**Cause.** The server assumed that a node restores the external view of every state that it holds. The last 1,024 states outlast pruned blocks, and views are kept only for stored blocks.

**Fix.** The error carries the block's height, and the one function that chooses between -32002 and 4444 compares it with the first retained height.

**Elsewhere.** Calls, traces and state reads classify a missing view in the same function. Errors for missing blocks, cold files and expired states already carried their height.

**Test.** `TestMissingViewOfAPrunedBlockIsPermanent`. The tester's script passes.
