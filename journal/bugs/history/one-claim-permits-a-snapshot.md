# One false claim, or a lagging archive, permitted a snapshot that lost history

**Found by** an independent model reviewer, by reading. Unit tests on real stores and meshes confirmed it. It was not run on processes.

**Symptom.** A returning archive skipped blocks that only pruning validators held, so they existed nowhere once those had pruned them.

**Cause.** Three faults of [the check before a snapshot](snapshot-abandons-last-copy.md):

- One peer's claim to keep the blocks sufficed, although that peer may lie.
- A gap report omitted the heights above the sender's head, so two lagging archives permitted each other's snapshots.
- A report with 64 gaps omitted the higher ones, which counted as stored.

**Fix.** A snapshot takes f+1 claims. Fewer suffice only if every other validator has pruned the next payload that replay needs, because replay then depends on the claimants too.
The request names a height, 128 below the network's and above the requester's, and the sender reports its unexecuted blocks up to there as a gap. So a claimant is strictly ahead, and permissions form no cycle. A full report is no claim.

**Rejected.** Reporting all heights above the head as missing payloads: a block that every peer is about to execute would count as unserved, which also permits a snapshot. A new field in the report: the previous release cannot decode it, whereas it ignores the request.

**Same mistake elsewhere.** The warning about too few archives believes single claims, but decides nothing. A payload counts as unserved only if all connected peers say so.

**Cost.** An archive with fewer than f+1 other archives replays, if the pruning validators still hold its next payload. It votes meanwhile. It still takes a snapshot after 2 minutes without progress.

**Tests.** `TestSkipNeedsPeersThatRetainAsMuchAsThisNode`, `TestLaggingArchivesPermitNoSnapshot`, `TestTruncatedGapReportClaimsNoBlock`.
