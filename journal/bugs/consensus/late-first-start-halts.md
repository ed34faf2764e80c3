# A late first start beside one crashed validator halted the chain

**Found by** an independent model tester (epochs), as a regression of the fix for [replaced disks](replaced-disk-votes-twice.md).

**Symptom.** Three of 4 validators started a network, and one crashed. The fourth then started for the first time, and never voted.

**Cause.** Its empty store looked like a lost one, so it waited for the replies of all three others.

**Fix.** `pinchain init` records in the data directory, and beside the key, that the key which it has just generated is unused, and so does a follower that generates its own. The node deletes the record, durably, before consensus first runs. With the record, a new store has no lost votes.
It names the ctime of a second file, which no copy preserves, so a restored backup of the whole directory does not revive it.

**Failed attempt.** At first only the data directory had the record. An independent model tester (core) ran the node with another `data_directory`, lost that disk and returned to the default, which forked the chain. A record only beside the key would outlast a run with a read-only key directory. So both are required.

**What cannot be fixed.** Without the record, the validator's inputs are the same whether it never voted, or voted on a lost disk with only a faulty validator and the unreachable one as witnesses. In the second run its vote forks the chain, so it must wait in both.
That applies to keys of the previous release, and to a key that moves to another machine before its first start. A block-level snapshot from before the first start keeps the record valid, as does the original of a directory whose copy has run. Either is an old disk that no certificate exposes.

**Cost.** Four small files until the first start.

**Tests.** ~~`TestKeyIsUnusedOnlyInItsOriginalDirectoryUntilConsensusRuns`~~, `TestKeyIsUsedAfterARunWithAnotherDataDirectoryOrKeyPath`, `TestInitializeNodeMarksOnlyANewKeyAsUnused`, ~~`TestKeyThatAFollowerGeneratesIsUnused`~~, `TestLossOfVotesOutlastsARestart`.

**Later.** The [continuity record](../../decisions/continuity-record.md) replaced these files.

**Current tests.** `TestKeyIsUnusedOnlyInItsOriginalDirectoryUntilItVotes` and `TestOnlyGeneratedKeysAreUnused`.
