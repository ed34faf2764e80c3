# A quorum without records started without the newest blocks

**Found by** independent model testers, on real processes, in three ways. A model's review found the fourth.

| Trigger | Result |
|---|---|
| Three of four validators were rolled back to before their keys' first votes, and started while the fourth was down. | One nonce got two verified receipts. |
| All validators were restored from their own backups, and the newest started last. | 38 of 147 backed-up receipts were lost. |
| The newest backup was pruned, and the others were older than its first block. | Blocks were finalized, but no receipt followed. |
| A backup from before release 0.2.0 was restored. | It counted as a current disk. |

**Cause.** The mark of an unused key, an operator's permission and a store of an earlier release each counted as a continuity record, with which a poll of a quorum is enough.

**Fix.** They now only permit a [census](../../decisions/census.md): the validator waits for the height of every other one, and for the blocks up to there. `--absent` names exceptions.
A validator that cannot get those blocks says whose backup to restore. No block is finalized meanwhile, so that step loses nothing.

**Elsewhere.** Of the states of a log, only two skip the census and the rule for lost votes: one with a valid record, and one that this process began together with its epoch.

**Cost.** A new network starts only once all validators have, and about 0.5 s later.

**Changed tests.** `TestStoreOfAnEarlierReleaseIsAdoptedOnce` expects the record after the first write instead of in `Open`.
`TestFirstStartOfAKeyCompletesAQuorum`, `TestPermittedValidatorsResumeFromBackupsOfDifferentAges`, `TestSnapshotFromRetiredKeysGivesNoAnswer` and the liar of `TestRestoredValidatorBesideALiarDoesNotForkTheChain` name the validator that is down.
`TestNoBlockPrecedesTheGenesisTime` starts all four validators instead of three.

**Changed script.** That of the pruned backup expected a receipt without any further step. Its copy waits for the log's advice, requires that no block was finalized, follows the advice, and then requires the receipt.

**Tests.** `TestRandomRestores`, `TestQuorumOfUnusedKeysWaitsForTheLastValidator`, `TestCensusWaitsForEveryValidatorThatIsNotAbsent`, `TestCensusWaitsForTheBlocksOfTheNewestBackup` and `TestCertificateWithAVoteOfAnUnusedKeyEndsItsCensus`.
