# Blocks had no proof if their certificates were lost and all peers had pruned

**Found by** a model's review of the [salvage of certificates](discarded-certificates.md).

**Symptom and cause.** A new certificate needs f+1 votes, and a validator signed only a block whose header it had.

**Fix.** It also signs the hash that its state records: that of each block since rules version 3, and otherwise of the last 8,191. Spans that a node lacks entirely are only fetched, or it would request signatures for all lost history.

**Earlier epochs.** Their keys may no longer exist, so the current validators [sign the block as an ancestor](../clients/resend-downloads-headers.md) when a client needs it.
`TestCurrentValidatorsProveAReceiptWhoseCertificatesAreLost` shows that with one process. It also passed with 4, of which the other 3 had pruned the block.

**Still open.** Blocks from before rules version 3, which has a test that is expected to fail. Validators that have pruned such a block no longer know its hash, and must not sign what one peer states.
Their state has the hashes of anchored blocks, but those can be thousands of blocks apart, and a proof holds about 1,000 headers. A fix needs them to download and check the holder's headers, which was not built.

**Cost.** One state read for each such signature.

**Test.** `TestValidatorsSignPrunedBlocksAgainFromTheirState`. With 4 processes, the only unpruned one proved an old receipt after its certificate store was deleted.

**Later.** Blocks from before rules version 3 are [fixed too](../../decisions/history-inventory.md#losing-less).
