# Open: a starting node does not wait for the last 64 announced blocks

**Found by** an independent model tester (core).

**Symptom.** A validator that returned beside a quorum of retired keys answered from their history for 11 s, while it downloaded 5 external blocks a second.

**Cause.** `maxUnindexedBlocks` exempts those blocks, although all but the last 8 can hold a deep end anchor. No fix has been tried.

**Test.** `TestStartingNodeWaitsForTheLastAnnouncedBlocks` is expected to fail.
