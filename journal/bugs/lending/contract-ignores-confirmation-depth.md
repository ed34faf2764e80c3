# The contract ignored a higher `confirmation_depth`

**Found by.** A model reviewer, by reading.

**Symptom.** On a network with a depth of 9, a deposit counted at 6 confirmations.

**Cause.** The number was a constant.

**Fix.** It is a constructor argument, which `deploy` and `upgrade` take from the genesis file. It is in the code, because a read of storage would add to every recheck.

**Elsewhere.** An upgrade that raises it makes recent deposits count as zero for a few blocks, so it also suspends liquidations for their expected time.

**Cost.** None at the default depth.

**Tests.** `TestDepositNeedsTheConfirmationDepthOfTheNetwork`.
