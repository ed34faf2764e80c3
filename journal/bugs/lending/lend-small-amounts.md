# Small amounts that nothing returned

**Found by.** An independent model tester (lending).

**Symptom.** A deposit of 9,999 satoshis could be neither claimed nor released. With `--min-fee-rate 60`, a release of 10,000 satoshis was accepted and never paid.
A `getPin` call with a native token succeeded, and the precompile kept the token.

**Cause.** Only a credited deposit could get a payout. The custodian's first fee was a hard minimum. The EVM transfers a call's value before it runs a precompile.

**Fix.** In contract version 3 the owner can release an output below the minimum, and no release below 721 satoshis is accepted. The custodian lowers its fee to what the payout
covers, down to 1 satoshi for each virtual byte. From rules version 3, a call of the precompile with value reverts.

**Elsewhere.** A surplus below the minimum is released in the same way. `SELFDESTRUCT` can still send tokens to the precompile's address, as to any other. An output below
721 satoshis stays, because external nodes relay no payment of it. With `--min-deposit` below that, a liquidator can still seize one.

**Cost.** A change of execution rules. A payment with a low fee can wait long on a busy external chain.

**Tests.** `TestOutputBelowTheMinimumIsReleasedIfItCanBePaid`, `TestPrecompileKeepsNoNativeTokensFromRulesVersion3`, and ~~`TestFeeAndDustRules`~~, whose case without an output moved from 895 to 720 satoshis.
The tester's script takes the reverted precompile call for a failure of its harness. It passed as a copy that permits the revert, and also requires a precompile balance of 0.

**Current tests.** `TestPaymentNeverHasAnOutputBelowTheDustLimit` and `TestEveryPaymentPassesTheRelayPolicy`.
