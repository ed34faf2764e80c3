# A restored genesis validator ran epoch 0 again

**Found by** the documents' own list of limits; reproduced by an independent model tester (core).

**Symptom.** A network of 1 validator grew to 4. That validator was restored from a backup from before the change, with no partition. It ran epoch 0 alone, and gave verified receipts that the true chain lacks.

**Cause.** The discovery of later epochs was skipped for a non-empty log, and a sole validator knows no address to ask. The others offered the end only every 2 s, and a current node refused any request that is large enough to hold one.

**Fix.** Every validator that is not current waits 1.5 s for an offer before consensus starts, and 8 s more if a request claims a later epoch. The validators together offer their ends to each absent member about 10 times a second, whatever their number. A current node verifies 2 offers a second.

**Second find.** An independent model tester (epochs) restored a quorum whose members had all been removed. Nobody dialed them, and they dialed only each other. Also, an unanswered offer blocked the next one for 3 s, twice the wait.
The validators now offer their ends at the former addresses of every epoch that could form a quorum without an honest validator at a current address. An open offer blocks the next for 0.5 s, and the wait continues, for at most 8 s, from the first packet of an offer's handshake.

A [later fix](../consensus/offers-flood-unconnected-validators.md) lowered the rate for small sets, and raised the wait to 2 s.

**What cannot be fixed.** A restored quorum of an old epoch that is cut off, or that runs at addresses which no epoch lists and knows only dead ones, receives no message from a node with the end. Until the end anchor is mined, the external chain tells it nothing either. So it sees what it would after a plain restart. If it refused to run, no network could restart with f validators down. The end anchor stops its answers later. ~~`TestRestoredQuorumThatIsCutOffDoesNotVote`~~ is an expected failure.

**Elsewhere.** A validator that was catching up on a new disk claimed that the epoch was open, which lets peers skip their recovery in the next one. Only a current node claims that now.

**Cost.** A validator votes 1.5 s later after each start. Each such former address gets 10 connection attempts a second for good. A public request times out after 6 s instead of 3. No format changes. Validators of the previous release offer too rarely for that wait.

**Tests.** `TestRestoredQuorumLearnsTheEndBeforeItVotes`, `TestCurrentValidatorAcceptsAnOfferedEnd`, `TestRemovedQuorumIsOfferedTheEnd`, `TestFormerAddressesAreThoseOfAPossibleQuorum`, `TestUnansweredOfferDoesNotDelayTheNextOne`, `TestOfferOnASlowLinkProlongsTheWait`, `TestValidatorThatCatchesUpDoesNotClaimAnOpenEpoch`.

**Later.** A restore from files does differ from a restart, so the [continuity record](../../decisions/continuity-record.md) makes such a quorum wait.

**Current tests.** `TestNoRestoreIsProven` and `TestRestoredFounderThatIsCutOffGivesNoReceipt`.
