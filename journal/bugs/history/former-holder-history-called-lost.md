# A successor called history lost that the replaced validator held

**Found by** an independent model tester (history fixes).

**Symptom.** The only unpruned validator was replaced without `--force` while its successor was down. The successor became `current` and answered 4444 for old receipts.

| Cause | Fix |
|---|---|
| `pinchain network` asked for a holder only if a validator reported missing blocks, which an unreachable one does not. | It also probes the departing validators. If one retains more than every ready one, each validator that may retain more must be ready. |
| Only validators reported gaps, so backfill never resumed below a former validator's gap. | Former validators that are connected report theirs. |
| Everything that the current validators had pruned counted as lost. | Validators keep and pass on the retention of former keys. An offline one counts as holding the blocks that it retains, up to the end of its last epoch. |
| Until the next search for certificates, only the last block below a gap counted as unprovable, so the stage could be `current` before its certificate was copied. That is the likely cause of one failure of the new test under load. | The status reads the last certificate below each gap from the store. |

At first a key did not count if another one had taken over its address, or if its retention was unknown. [Both exceptions were removed](former-holder-not-counted.md).

**Cost.** If a former validator is destroyed with the only copy, unpruned nodes stay `backfilling` until `follower.refused_keys` lists the key, which their log names. No node can tell that from a stopped one. The same setting ends false reports from a leaked key.

**Tests.** `TestSuccessorWaitsForTheHistoryOfTheOnlyUnprunedValidator`, `TestCertificatesBelowALostRangeAreCopied` and ~~`TestBlocksThatAFormerValidatorMayHoldAreNotLost`~~.

**Current tests.** `TestOperatorGivesUpTheHistoryOfADestroyedValidator`. Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).
