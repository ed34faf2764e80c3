# A restored genesis validator ran epoch 0 again

**Found by** the documents' own list of limits; reproduced by an independent model tester (core).

**Symptom.** A network of 1 validator grew to 4. That validator was restored from a backup from before the change, with no partition. It ran epoch 0 alone, and gave verified receipts that the true chain lacks.

**Cause.** The discovery of later epochs was skipped for a non-empty log, and a sole validator knows no address to ask. The others offered the end only every 2 s, and a current node refused any request that is large enough to hold one.

**Fix.** Every validator that is not current waits 1.5 s for an offer before consensus starts, and 4 s more if a request claims a later epoch. The validators together offer their ends to each absent member about 10 times a second, whatever their number. A current node verifies 2 offers a second.

**What cannot be fixed.** A restored quorum of an old epoch that reaches no node with the end sees what it would after a plain restart. If it refused to run, no network could restart with f validators down. The end anchor stops its answers later.

**Elsewhere.** A validator that was catching up on a new disk claimed that the epoch was open, which lets peers skip their recovery in the next one. Only a current node claims that now.

**Cost.** A validator votes 1.5 s later after each start. No format changes. Validators of the previous release offer too rarely for that wait.

**Tests.** `TestRestoredQuorumLearnsTheEndBeforeItVotes`, `TestCurrentValidatorAcceptsAnOfferedEnd`, `TestValidatorThatCatchesUpDoesNotClaimAnOpenEpoch`.
