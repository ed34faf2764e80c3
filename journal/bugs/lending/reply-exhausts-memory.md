# One reply of a lying node hung the custodian

**Found by.** An independent model tester (lending).

**Symptom.** A node answered `listPositions` with 4 MB in which 32,000 offsets pointed at one position of 4,000 deposits. The custodian decoded it for minutes, paid nothing, and passed 2 GiB.

**Cause.** go-ethereum's ABI decoder accepts overlapping offsets and cannot be canceled, so its result can grow with the square of its input.

**Fix.** Before the output of a view is decoded, from a call or from a receipt that records it, a traversal checks that it has at most 1 MiB and that its values need no more words than it has.
A page may not be longer than requested.

**Elsewhere.** The accounts and payouts that a node reports as affected by a reorg, and the accounts in its events of version 1, accumulated without a bound; each now has one.
Events and reverts have no nested lists. The same tester took the Go client to 58 times a reply's size with the data of an error, which was fixed separately.

**Cost.** One more pass over each output. Version 1 of the contract is served up to 2 million accounts.

**Tests.** `TestCallOutputIsRefusedIfItDecodesToMoreThanItsSize`, `TestRecordedOutputWithOverlappingValuesIsRefused`, `TestPageThatExceedsTheRequestedLengthIsRefused`, ~~`TestInventedAccountsAndPayoutsDoNotAccumulate`~~ and `FuzzCallOutput`.

**Current tests.** `TestInventedAccountsDoNotAccumulate`.
