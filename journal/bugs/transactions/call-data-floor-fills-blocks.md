# Transfers with much call data filled blocks that cost almost nothing

Found by an independent model tester. Of 750 transfers a second with 16,000 bytes each, 568 executed. Nearly every block was full, and the base fee rose 5.5-fold in 25 s, while a validator used half a core.

**Cause.** The meter counts all gas that no rate replaces as computation. It took that from the message's peak gas, which includes the floor of EIP-7623. So each byte had 25 units of work instead of 1.

**Fix.** From rules version 5, the meter uses the gas that the outermost frame has left. Both interpreters report it. The sender still pays the floor.
The other parts of the gas used are no work already: refunds are not in the peak, and intrinsic gas is subtracted.

**Result.** The same load executes without a refusal, at a base fee of 1 gwei. A transfer has 19,900 units instead of 402,800.

**Cost.** Only the byte rate and `limits.transaction_bytes` now limit call data. A byte takes 5 to 10 ns, so the default byte rate admits about 0.3 s of CPU time in each second.

**Test.** `TestCallDataFloorIsNoWork`, `TestSenderPaysTheCallDataFloorAndTheEstimateCoversIt` and `TestWorkBelowTheCallDataFloorMatchesGoEthereum`.
