# One equivocator, one replaced disk and a partition forked the chain

**Found by** the journal's earlier analysis; reproduced by an independent model tester (core).

**Symptom.** Of 4 validators, one was faulty and one restarted on an empty disk. With a third that had been cut off, they finalized another transaction for a nonce that had a verified receipt.

**Cause.** The recovery polled q validators, itself included. It was the only honest validator in both that poll and the earlier finalization, and had forgotten it.

**Fix.** A validator with lost votes needs n-q+f+1 replies of others, which include an honest signer of every certificate. Votes count as lost if the store is new and the disk does not end in an earlier epoch, or if a certificate has an own vote above the log, which exposes an old disk. The flag is written with each batch of the log, because a test for an empty log would fail after a second restart. Such a validator also neither answers height probes nor counts its own height in a lease.

**Second find.** Another tester (core) restored a backup of an earlier epoch without its consensus stores, as the runbook says, and the empty store passed as explained. A disk now ends in an earlier epoch only if it has the consensus store of one.

**What cannot be fixed.** Let A be restored from a backup, B be cut off since that backup, C be faulty and D unreachable. A and B receive the same messages as if A had only restarted and D had crashed at the time of the backup. That run has one fault, so they must continue. The same holds for an empty disk if B has seen no block of the epoch, because 3 of 4 must be able to start a network. A lost vote that is in no certificate of an honest peer still counts against f while the network is stalled.

The halt cannot be fixed either. Let A have an empty disk and D be down, while B and C report block h. A receives the same messages if A, a faulty C and a slow D had finalized block h+1 without B. Its vote would then fork the chain, so it must wait in both runs.
`TestOldLogThatNoCertificateExposesDoesNotCountInItsOwnPoll` and ~~`TestEmptyLogVotesWhileAnotherValidatorIsDown`~~ are expected failures.

**Cost.** With f validators down or silent, a further one with a lost disk does not vote, so blocks stop until one returns. A [first start](late-first-start-halts.md) is exempt. The store has one more key, which the previous release ignores. Messages are unchanged.

**Changed test.** `TestEngineSurvivesDiskLossAndFullRestart` stopped a second validator of 4 before the empty one had polled it, and expected blocks, which is the bug. It now stops that validator as soon as the recovery ends.

**Tests.** `TestEmptyLogDoesNotCountInItsOwnPoll`, `TestLogThatLacksACertifiedVoteDoesNotCountInItsOwnPoll`, `TestLossOfVotesOutlastsARestart`, ~~`TestBackupWithoutConsensusStoresIsNoEarlierEpoch`~~, `TestOwnHeightGrantsNoLeaseAfterADataLoss`. The simulation stores the flag too, and passes with its seeds unchanged.

**Later.** The first proof above holds only for snapshots: the [continuity record](../../decisions/continuity-record.md) detects restored files and an empty disk in a new epoch. The halt is now tested as the intended behavior.

**Current tests.** `TestNoRestoreIsProven`, `TestProofCoversOnlyLaterEpochsWithoutAStore` and `TestEngineSurvivesDiskLossWhileAnotherValidatorIsDown`.
