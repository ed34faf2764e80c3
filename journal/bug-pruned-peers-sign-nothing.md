# Blocks had no proof if their certificates were lost and all peers had pruned

**Found by** a model's review of the [salvage of certificates](bug-discarded-certificates.md).

**Symptom and cause.** A new certificate needs f+1 votes, and a validator signed only a block whose header it had.

**Fix.** It also signs the hash that its state records: that of each block since rules version 3, and otherwise of the last 8,191. Spans that a node lacks entirely are only fetched, or it would request signatures for all lost history.

**Still open.** Older blocks, and those of an earlier epoch. Clients accept only f+1 keys of the block's own epoch, which may no longer exist, and a chain of at most about 1,000 headers.
A fix needs a proof format that existing clients reject. `TestLostCertificateOfAnEarlierEpochIsReplaced` is an expected failure.

**Cost.** One state read for each such signature.

**Test.** `TestValidatorsSignPrunedBlocksAgainFromTheirState`. With 4 processes, the only unpruned one proved an old receipt after its certificate store was deleted.
