# Key rotation: counting a moving deposit once

## Problem

Collateral is the sum of outputs that are unspent and 6 deep. Moving one to a new key would count it zero times for six blocks, in which the loan can be
liquidated, and again after any reorg of the move. Crediting the new output early could count it twice.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The custodian moves the coins, and the new output is claimed as usual | Zero collateral for six blocks, so liquidations must pause for the whole book. |
| Freeze a position until its move is 6 deep | A stuck move blocks liquidation without limit, and a deeper reorg reopens the gap. |
| Register several fee variants of the move, and count whichever is unspent | The fee can be replaced, but a payout must then follow a set of outputs, and its values change with a reorg. |
| The contract builds the one transaction and computes its txid | Chosen. The outputs form a chain, at most one is unspent, and a payout always names the last. The fee is fixed. |

A migration is stored as a payout, so it needs no new rule for verification, superfinality, reorgs, lost state or reconciliation.

## Cost

The usual recheck is still one precompile call. Predecessors are read only for a deposit that this call excludes, in a position that ever had a migration.
A position of 32 unmined migrations takes 526,000 gas to check and 898,000 to read, so the custodian audits 16 accounts at a time and a page has 32 positions.

## What failed

The first run with `pinchain lend sign-psbt` as an external signer read an empty PSBT. A supervised process reads its standard input to notice its parent's
exit, and the signer had inherited the variable that turns this on. Only the test with real processes showed it.
