# One partly connected leader stopped blocks for 16 s

**Found by** an independent model tester, with 4 honest validators and at most one fault at a time.

**Symptom.** Seven leaders were paused in turn. The next one then lost its links to two of its three peers, and no block came for 16 s. The promise is 10 s.

**Cause.** Each paused leader had finalized blocks, but its term was short and so counted as failed. That doubled the timeout to its maximum of 16 s.
The leader and the peer that had its proposal waited for all of it, although the other two had complained and no quorum was left to notarize the proposal.

**Fix.** A term that finalized a block raises the timeout to at most 8 s. Only terms without any block show that the network may need more.
And once f+1 validators have complained, the others omit the last doubling. f false complaints change nothing, and the timeout never falls below its base.
The first rule also covers a leader that sends everyone a header without its payload, about which nobody complains early.

**Rejected.** Not counting terms that finalize a block at all: on a slow link each leader could then finalize an empty block and time out with the next, forever. Complaining at once after f+1 complaints: f liars and one mistaken validator could then remove every leader.

**Result.** The tester's script has a gap of 4.1 s. In the simulation the gaps fell from 16.1 to 4.1 s, and from 10.7 to 8.1 s with withheld payloads.

**Cost.** If every term finalizes its first block within 8 s and a later one needs longer, the timeout no longer grows. With message delays of 0.3, 1 and 3 s, the simulated block counts and latencies are unchanged.
After an outage in which terms finalize nothing, the timeout can still be 16 s until it has decayed.

**Tests.** `TestFaultyLeaderAfterPausedOnesStopsBlocksForUnderTenSeconds`, `TestWeakQuorumOfComplaintsRemovesOneDoublingOfTheTimeout` and `TestBlocksContinueOnSlowLinksBesideFalseComplaints`.
