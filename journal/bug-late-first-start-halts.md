# A late first start beside one crashed validator halted the chain

**Found by** an independent model tester (epochs), as a regression of the fix for [replaced disks](bug-replaced-disk-votes-twice.md).

**Symptom.** Three of 4 validators started a network, and one crashed. The fourth then started for the first time, and never voted.

**Cause.** Its empty store looked like a lost one, so it waited for the replies of all three others.

**Fix.** `pinchain init` records in the data directory that the key which it has just generated is unused. The node deletes the record, durably, before consensus first runs. With the record, a new store has no lost votes.
The record is not beside the key, which operators back up at that moment. It names the ctime of a second file, which no copy preserves, so a restored backup of the whole directory does not revive it.

**What cannot be fixed.** Without the record, the validator's inputs are the same whether it never voted, or voted on a lost disk with only a faulty validator and the unreachable one as witnesses. In the second run its vote forks the chain, so it must wait in both.
That applies to keys of the previous release, and to a key that moves to another machine before its first start. A block-level snapshot from before the first start keeps the record valid. It is an old disk that no certificate exposes.

**Cost.** Two small files until the first start.

**Tests.** `TestKeyIsUnusedOnlyInItsOriginalDirectoryUntilConsensusRuns`, `TestInitializeNodeMarksOnlyANewKeyAsUnused`, `TestLossOfVotesOutlastsARestart`.
