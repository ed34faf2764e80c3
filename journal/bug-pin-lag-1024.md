# The pin never moved with a pin_lag of 1024

Found by an independent model tester (external view).

**Symptom.** The pin stayed at the genesis pin.

**Cause.** The tip stopped 1,024 blocks above the pin, one below what an attestation needs.

**Fix.** The tip of a node that has caught up has no limit. The ranges of the other genesis parameters were not tested.

**Cost.** That of the [long split](bug-restart-in-long-split.md).

**Test.** `TestTipFollowsPeersWhileThePinOfACurrentNodeStalls`. With the fix disabled, each named test was still waiting at a timeout of 90 s.
