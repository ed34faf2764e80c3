# A node that restarted in a long split refused all requests

Found by an independent model tester (external view).

**Symptom.** With the pin stalled for 1,100 blocks, a restarted validator stayed `syncing`.

**Cause.** The tip stopped 1,024 blocks above the pin, and the scan for end anchors waited for the blocks above it.

**Fix.** That limit applies only while execution is behind the network. Answering at the limit was rejected, because retired keys could stall a false pin to hide the end anchor.

**Cost.** Bodies and the index grow for as long as the pin stalls.

**Test.** `TestTipFollowsPeersWhileThePinOfACurrentNodeStalls`. With the fix disabled, each named test was still waiting at a timeout of 90 s.
