# An estimate of 0 gas failed `lend claim --wait`

**Found by.** An independent model tester (lending).

**Symptom.** One node of two estimated 0 gas. About a quarter of the claims ended with `unknown revert data 0x`, and each earlier poll sent a failing transaction.

**Cause.** While the honest node refuses a call, the liar's estimate is the only one. If the sixth confirmation arrived before the execution, the claim ran out of gas, and that error was final.

**Fix.** If a failed call succeeds without a gas limit, the sender takes a new quote at or after the receipt's block, and sends the call once more. The receipt proves that the first transaction had no effect.
That serves every command except `deploy`, whose nonces are fixed. A node must reach the receipt's block before it explains a failure. After a failed transaction, `claim --wait` pauses for 5 s.

**Cost.** A liar can make a refused operation cost two failed transactions, and a waiting claim that many every 5 s.

**Tests.** `TestClaimThatBecomesValidAfterAFalseEstimateSucceeds`, `TestFalseEstimatesCauseOneFailedClaimPerInterval`.
