# History below a gap was not copied

**Found by** an independent model tester (core).

**Symptom.** The only unpruned validator was down for longer than the others retain, which left a gap in its history. A second validator stopped pruning, and reported `current` without any block below the gap.
Replacing the first one's disk then lost all 41 older receipts.

**Cause.** Backfill took each hash from the stored child, so it could not pass a gap. A node also reported only the top of its highest gap, so its peers took all lower blocks for pruned.

**Fix.** A node reports the ranges of payloads, blocks and certificates that it lacks, and gives up only what every validator lacks. After a failed height, backfill continues below the gap of any one peer, so a false report hides nothing.
The hash there comes from the node's own state: the history contract, the archive of rules version 3, or an accepted anchor. Otherwise it comes from a certificate of the current epoch.

The first idea, any certificate below the gap, was rejected: retired keys can certify a false block of their epoch.

**Same mistake elsewhere.**

- The backfill of certificates ended after four failed spans, so it never passed a long gap either. Spans within gaps now have their own count of failures.
- One certificate for each span does not prove the last blocks before a gap. A node now also stores the highest one there.
- After a restart, `coldstore` assumed that a partly restored file lacks only its lowest records.

**What cannot be copied.** Blocks just below a gap that predate the archive of version 3 and follow the last anchor, if their epoch has ended or no peer has their certificate. Nothing that a node trusts has their hashes. They stay in `missingBlockCount`.

**Cost.** A further form of the request for a prune limit. `171c36d` replies with the limit alone, so blocks below its gaps are copied only after its upgrade. A node with a lost range asks for it again every 5 minutes.

**Tests.** `TestReceiptBelowAGapSurvivesTheReplacementOfItsFirstDisk` repeats the tester's steps on real processes. It, `TestBackfillCopiesTheBlocksBelowLostRangesBeforeItIsCurrent`,
`TestCertificatesBelowALostRangeAreCopied` and `TestLossOfAPartlyRestoredFileIsKnownAfterARestart` failed without the fix.
