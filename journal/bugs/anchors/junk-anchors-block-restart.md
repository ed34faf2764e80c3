# Uncertified anchors kept a restarted node from answering

Found by an independent model tester (review).

**Symptom.** A node answered nothing for minutes after a clean restart, behind 240,000 uncertified end anchors, or behind one anchor after a snapshot.

**Cause.** A started node waited until the scan for end anchors was near the moving tip, including the backlog beside which it had been answering.

**Fix.** The node records the highest deep block at which it answered. After a start it waits only for the blocks from there to the tip that it first sees, and checks them on half of its cores. The scan saves its progress every 5 s, downloads 16 blocks at once, and no longer takes many valid anchors for unverifiable ones.

Junk in blocks that the node has never seen still delays it, by one signature check each. A budget or a timeout was rejected: junk could then hide the true end anchor, and the node would answer for retired keys. A batch check does not help, because it shows only whether all signatures are valid, and junk can vary its signature at no cost.

That remainder (open) has no fix with the present anchor format. Take missed blocks with N end anchors, and peers that all deny a change. If one anchor is certified, those peers are retired and the node must not answer. If none is, it must. The two cases differ only in the result of one pairing check, at an index that the publisher of the junk chooses, so all N checks are needed. A full block holds about 7,000. No other field filters them:

- A node that missed the change knows neither its height, its block hash nor its change hash.
- The signer bitmap is the publisher's choice.
- The paying wallet proves nothing, because anyone may publish a certified anchor, and the validators then do not.

A fix needs an end anchor with a proof that a hash verifies, such as f+1 preimages to which the validators commit at the start of the epoch. That is a new format and a new consensus message, and it would not cover the anchors of released validators. `TestMissedUncertifiedAnchorsDoNotCostOneSignatureCheckEach` is an expected failure.

**Cost.** A new file, `end-scan-answered`, with one synced write for each external block.

**Test.** ~~`TestRestartedNodeWaitsOnlyForTheBlocksThatItMissed`~~, ~~`TestStartingNodeDoesNotWaitForLaterBlocks`~~. With its part of the fix disabled, each named test failed.

**Later.** The block at which the node answered is now part of the record of [a rule without timeouts](../../decisions/ended-epochs.md).

**Current tests.** `TestRestartedNodeWaitsOnlyForTheUncertifiedAnchorsThatItMissed`.
