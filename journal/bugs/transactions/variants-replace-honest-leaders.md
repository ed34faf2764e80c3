# Two versions of 40 nonces ended an honest leader's term

**Found by** an independent model tester. One client sent self-transfers of 2% of its balance to one node, and of 99%, with a higher tip, to another. Each round ended one to three terms, for the fees of 41 transfers.

**Cause.** The leader takes the version with the higher tip. Until that has executed, its forecast has no balance for the next nonce, so it orders one nonce at a time. The witnesses held the 40 cheap versions, which are affordable together, and timed the last one throughout.

**Fix.** When a block uses another version of a witnessed nonce, all waits of that sender restart. They count again only after a new relay, in blocks that acknowledge that one.
Only the sender can sign another version, and the leader has then served that sender, so this excuses no censorship.

**The same mistake elsewhere.** The leader also preferred a large version that the restriction of delegated senders excludes, while witnesses timed a small one. It now prefers a version that a payload can hold.
A witness times at most 4,096 nonces of a sender, which is within what a leader keeps.

**Rejected.** Restarting the waits when another version is skipped: a leader could repeat one stale version for ever.

**Not closed, from reading only.** After execution has skipped one version, the leader prefers a version that has waited, even with a lower tip. In full blocks, witnesses could time a higher tip meanwhile.

**Cost.** A sender that replaces a transaction during its censorship waits about 300 ms longer for the leader's fall.

**Tests.** The simulated case "liars split the versions of nonces", `TestOtherVersionOfANonceRestartsTheWaitsOfItsSender` and `TestRestrictedVariantDoesNotHideOneThatAPayloadCanHold`. On four validators, six rounds ended 12 terms before the fix, and none after it.
