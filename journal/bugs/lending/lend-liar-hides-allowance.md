# One lying node of two failed every liquidation

**Found by.** An independent model tester (clients).

**Symptom.** A node estimated 0 gas, and the other reported a missing allowance. `lend liquidate` ran out of gas each time, and never sent the approval.

**Cause.** A receipt settles a dispute between an estimate and a refusal. The command then repeated the failed call with the liar's gas, which hid the contract's error.

**Fix.** A repetition that runs out of gas is made again without a limit. That serves every command, including `repay` and `fund`.

**Cost.** Such a liar still costs the gas of one failed transaction.

**Test.** `TestOneLiarOfTwoNodesCannotHideAMissingAllowance`.
