# The only archive lost history if it missed a change while its peers pruned

**Found by** an independent model tester. Release 0.2.0 has it too.

**Symptom.** The only archive and a follower were down for 80% of the time that the others retain, at 2.1 MB/s, and missed a change. The archive then lacked 158 payloads that no node had any more, and the follower could not catch up.

**Cause.** No consensus engine serves an earlier epoch, so backfill fetched its payloads along their hash chain, newest first. The peers prune the oldest first.

**Fix.** For a gap that execution waits for, the node follows the headers down from the end of the epoch. Each has its payload's hash. It then fetches the payloads in spans from the oldest on, and executes them meanwhile.
The first span has 16 blocks, and they double up to 256. If no peer has the headers, it fetches the newest first as before.

**Rejected.** Peers that stop pruning for a node that is fetching: one liar could fill their disks, or else the limit of that lease brings the loss back.

**Elsewhere.** The skip to a certified payload within an epoch leaves the same kind of gap, and now has the same order. Backfill after a snapshot stays newest first, because a node takes a snapshot only if a peer retains what it skips.

**Remaining.** The peers' pruning still overtakes a node if the load stays above the rate of backfill, which the tester measured at 4.2 MB/s.

**Cost.** One more pass over the headers. A server charges a header like an empty payload, so a gap of empty blocks takes about twice as long to download.

**Tests.** `TestSkippedPayloadsAreFetchedBeforeThePeersPruneThem` failed without the fix. The tester's script passes.
