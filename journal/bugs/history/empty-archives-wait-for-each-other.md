# Two archive validators with emptied disks ignored their cold files

Found by an independent model tester (history), as a regression of adopting cold files only when no peer serves the next payload.

**Symptom.** Five of seven validators had pruned. The other two lost their databases and kept their cold files. Both stayed at block 0.

**Cause.** An empty node reports a prune limit of 0, so each expected the payloads from the other. The timeout for a peer that claims payloads and serves none was part of the decision about a snapshot, which a node with the route `replay` never makes.

**Fix.** That timeout is now in `resolveStalls`, which runs on every route. It counts the time for which the next payload is missing and backfill makes no progress, whatever the peers report.

**Cost.** Such a node waits 16 s. The former timeout was 60 s, during which the peers go on pruning.

**Test.** `TestColdPayloadsThatPeersClaimButDoNotServeAreReplayed`, with an empty and a restored log, failed without the fix.
