# A node that lost only its data directory never caught up beside pruning peers

Found by an independent model tester (history).

**Symptom.** A node that may not take a snapshot stayed at `finalized=0 executed=1716`, although its peers retained block 1,717. Other nodes waited for a snapshot.

**Cause.** Consensus asked for the payload after the end of the log, which the peers had pruned. The skip to a certified payload started at the same height, so it was not attempted.

**Fix.** The skip starts at the executed block if that is above the end of the log. Backfill restores the lower payloads from peers and cold files.
A first version did so only if all peers reported the end of the log as pruned, which a second node with the same loss does not.

**Cost.** The node first waits 8 s for consensus.

**Test.** `TestReplayWithALostPayloadLogNeedsNoPayloadThatItHasExecuted` failed without the fix.
