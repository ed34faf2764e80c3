# One lying node defeated commands beside honest nodes

**Found by.** An independent model tester (lending).

**Symptom.** With a lying first `--rpc` node, `wait-payout` never ended, the `release` of a small output failed, and `price` was refused. As the only node, it could omit deposits from `migrate` and surpluses from the guard of `retire-custodian-key`.

**Cause.** A refusal was checked with the other nodes, but a false success was not: a status, a script hash, a deposit or a version. The union of lists needs a second node.

**Fix.** A wait polls all nodes and follows the most frequent status. `release` lets the contract's refusals select the function and the key version. `price` applies its own bound unless a verified receipt proves a later version.
`migrate` and `retire-custodian-key` read every page from a verified receipt.

**Elsewhere.** `price --force` chose its function by one node's version, and `--contract` combined one node's key count with the others' keys. `release --wait` failed after its receipt if no node answered the next read; that read is now retried.
The accounts of an [upgrade from version 1](lend-upgrade-omits-borrower.md) still rest on a single node.

**Cost.** `retire-custodian-key` sends a transaction for each 64 payouts. `migrate` sends one for each 32 positions, in place of one for each deposit.

**Tests.** `TestFirstNodeCannotHideAPayment`, `TestFirstNodeCannotPreventTheReleaseOfASmallOutput`, `TestFirstNodeCannotPreventAPrice`, `TestOnlyNodeCannotOmitAMigration`, `TestRetirementWaitsForTheReleaseOfASmallSurplus`.
