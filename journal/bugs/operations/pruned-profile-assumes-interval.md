# `init --profile pruned` kept a day only at 100 ms blocks

**Found by** an independent model tester, as a lead from the code.

**Symptom.** The profile always wrote 864,000 blocks. That is half a day at 50 ms, and ten days of disk at 1 s.

**Cause.** It divided by the node's default interval, although the interval is a limit of the network.

**First fix.** It used the interval of a genesis file, or of a new flag. The count still did not follow a later change of the interval.

**Fix.** `sync.retained_blocks` also takes a duration, which the profile writes, and the flag is gone. The node counts each block at the interval of its epoch, as it does for `state.history`.
So the first retained block never moves back or jumps at a change. Two nodes compare the counts that they will reach in the latest epoch.

| Rejected | Why |
|---|---|
| A count that is scaled at the start of each epoch | A longer interval would at once prune blocks of the last day. A shorter one would report pruned blocks as missing. |
| A second key for the duration | An operator who sets `sync.retained_blocks = 0`, as the runbook says, would go on pruning. |

**Elsewhere.** `sync.cold_after` uses the latest interval for all blocks, which only moves files earlier or later.

**Cost.** None. An existing `node.toml` keeps its count until its operator replaces it by `'24h'`.

**Tests.** `TestRetainedDurationFollowsChangesOfTheBlockInterval` replaces an expected failure. `TestRetainedBlocksKeepTheirTypeInTheFile` covers the file.
