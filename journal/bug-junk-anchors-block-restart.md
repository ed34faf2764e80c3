# Uncertified anchors kept a restarted node from answering

Found by an independent model tester (review).

**Symptom.** A node answered nothing for minutes after a clean restart, behind 240,000 uncertified end anchors, or behind one anchor after a snapshot.

**Cause.** A started node waited until the scan for end anchors was near the moving tip, including the backlog beside which it had been answering.

**Fix.** The node records the highest deep block at which it answered. After a start it waits only for the blocks from there to the tip that it first sees, and checks them on half of its cores. The scan saves its progress every 5 s, downloads 16 blocks at once, and no longer takes many valid anchors for unverifiable ones.

Junk in blocks that the node has never seen still delays it, by one signature check each. A budget or a timeout was rejected: junk could then hide the true end anchor, and the node would answer for retired keys. A batch check does not help, because it shows only whether all signatures are valid, and junk can vary its signature at no cost.

**Cost.** A new file, `end-scan-answered`, with one synced write for each external block.

**Test.** `TestRestartedNodeWaitsOnlyForTheBlocksThatItMissed`, `TestStartingNodeDoesNotWaitForLaterBlocks`. With its part of the fix disabled, each named test failed.
