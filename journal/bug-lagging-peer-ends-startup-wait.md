# Open: a lagging external peer ends the wait of a starting node

**Found by** an independent model tester (core), in [the fix for reconnections](bug-reconnect-serves-retired-history.md).

**Symptom.** A lagging peer connected 3 s before a current one. The node answered from the history of retired keys for over 20 s.

**Cause.** The check passes for the first peer's chain, and `hasCaughtUp` is permanent. No fix has been tried.

**Test.** `TestStartingNodeWaitsForAPeerThatFollowsALaggingOne` is expected to fail.
