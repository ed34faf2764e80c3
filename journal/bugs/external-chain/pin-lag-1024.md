# The pin never moved with a pin_lag of 1024

Found by an independent model tester (external view).

**Symptom.** The pin stayed at the genesis pin.

**Cause.** The tip stopped 1,024 blocks above the pin, one below what an attestation needs.

**Fix.** The tip of a node that has caught up has no limit.

Three networks of 4 validators then ran with the lowest and the highest accepted `pin_lag`, `confirmation_depth`, `spent_window` and `limits`, and with `timestamp_ms` 1. Each executed transactions, reached superfinality, followed a reorg and restored an emptied node. A change has the same ranges for `limits`. A future `timestamp_ms` was [a bug of its own](../consensus/future-genesis-time.md).

**Cost.** That of the [long split](../readiness/restart-in-long-split.md).

**Test.** `TestTipFollowsPeersWhileThePinOfACurrentNodeStalls`. With the fix disabled, each named test was still waiting at a timeout of 90 s.
