# Dolmen Lend version 4: modules, one payment, the timelock, the median and the vault

Gas and sizes are exact, from solc 0.8.37 with 200 optimizer runs. Options without numbers were rejected by reasoning, and not built.
The reasons for the custody design are in [its review](transaction-path-review.md#custody).

## Code size

**Problem.** Version 3 had 24,521 of 24,576 bytes. Each function that it moved to its module left a stub behind, and its constructor created the module, so all code also shared the limit of 49,152 bytes on creation code.

**Decision.** Three contracts that are deployed one by one, and form a chain: a function that one lacks runs in the next by `DELEGATECALL`. The generator merges their ABIs into one binding.

| Contract | Creation code, bytes | Functions |
|---|---|---|
| `DolmenLend` | 16,900 | Claims, loans, repayments, releases, liquidations, checks, audits, positions, the upgrade |
| `LendCustody` | 14,800 | Payouts and their status, migrations, batches |
| `LendAdministration` | 22,900 | Roles, the timelock, prices, parameters, keys, the pool, the totals |

A table of selectors in storage (ERC-2535) would cost every call a cold read, and needs its own upgrade rules. OpenZeppelin's `functionDelegateCall` replaces an empty revert with `FailedCall()`.
A verified read would then record a lack of gas as a proved refusal, so the fallback forwards reverts itself.

## The txid is derived, not stored

**Problem.** A first implementation built the payment inside `liquidate`, to put the txid into `PayoutCreated`. That cost 13.7% more gas, in the operation that a crash needs most.

**Decision.** A payout stores only the fee rate, in free bytes of a slot that it writes anyway. The current rate shares the slot of the token's address, which `liquidate` reads anyway.
Views derive the transaction, and `announcePayments` emits it for a page of payouts. Signers needed such a call in any case, because nodes prune the first receipt.
The price is a duty for later upgrades: they must derive the same transaction for existing payouts.

`TestFrequentOperationsCostNoMoreGasThanInVersion3`, for a position of 5 deposits under a single key:

| Operation | Version 3 | Version 4 | Cause |
|---|---|---|---|
| Claim | 113,603 | 102,708 | No module call, and no search for versions of a payment |
| Liquidate | 221,634 | 214,102 | No share of a payment, and no helper call for the payee script |
| Release | 198,825 | 193,174 | The same |
| Borrow | 122,189 | 121,740 | A smaller dispatcher |
| Repay | 60,136 | 60,181 | The test for a vault |
| Check | 53,396 | 53,121 | A smaller dispatcher |
| Audit of 10 positions | 173,963 | 173,500 | The same |

A claim under quorums also reads their script, which is one cold slot (2,100 gas) for each 32 bytes. With 2 of 3 and 3 of 4 keys that is 6 slots more than a single key, about 13,000 gas by calculation.

`PayoutView` and `PayoutCreated` are unchanged, so the same bindings read every released version, which the upgrade's precondition needs.

## The timelock

| Option | Why not |
|---|---|
| OpenZeppelin's `TimelockController` holds the admin role | Revoking and retiring would wait too, or need a second set of roles. Its cancellers can cancel their own removal. |
| OpenZeppelin's `AccessManager` | It replaces `AccessControl`, whose holders an existing deployment cannot enumerate. Its delay is for a role and a function, not for an argument such as `retired`. |

Chosen: a modifier on top of OpenZeppelin's `AccessControl`, in the manner of `AccessManager`. The holder schedules the exact input, and later sends it itself. An operation belongs to its sender, so a revocation disables it.
With a delay of 0 every call works as in version 3, so devnets, datasets and upgraded deployments need no change.

- If a guardian could cancel everything, it could block its own replacement. If an admin could revoke it at once, it would guard nothing. So that revocation waits, and a guardian cannot cancel it.
- `listOperations` is in storage, because a pruned node has no events. Its limits keep a flood of operations from hiding one.
- An admin could take a tenth of a deposit as a fee with each migration, again and again. A deposit now migrates only to a newer key version, which waits for the timelock.
- `deploy --custodian-key` had to keep working, and must not give one key every role. Without role flags, nobody gets the upgrader's, and granting it waits.

Not solved: a stolen admin key can revoke the other admins at once. Delaying that would also delay the revocation of the stolen key.

## The median

With an even number of reports, the mean of the middle two lets one feeder of two move the price by half of its lie. The contract instead keeps the current price if it is between them, and otherwise takes the nearer.
With a quorum of 1 the last report wins, as before: a median would keep counting the deployer's initial price until it is stale, which on a devnet is never.

## Batches

An item is a `DELEGATECALL` of the single function, so it has no second implementation. An item that fails without data fails the batch. Otherwise `eth_estimateGas` would find the gas at which the last items run out of gas and are skipped.

## The vault

**Totals.** Interest is linear between two changes of a debt, so the total follows from two sums: of the principals, and of each principal times its rate integral. They share one slot.
Writing that slot costs 7,300 gas in a repayment (12%) or a liquidation, and 26,300 in the first loan of an empty book, and the frequent operations were not to become slower. So the totals start with the vault. Without one the cost is the test of a flag in a warm slot.
An existing book must be summed anyway, so a position records whether it is counted, and `countDebts` visits the accounts while loans continue.

**Write-offs** only stop counting a debt. Forgiving it would let a borrower withdraw a deposit that returns after a reorg. A repayment does not count the rest again, or one base unit would restore the whole loss.
The seizure of the last deposit writes off in the same transaction, which leaves no time to redeem in between. If anyone could write off an impaired position, they could buy cheap shares during each reorg, so that needs an admin.

**The premium** is stored inside the interest rate, in the slot that every recheck already reads. A slot of its own would add 2,100 gas (4%) to a check. `getParameters` subtracts it again:
otherwise each update would change the hash in a scheduled `replaceParameters`, which could then never execute. Loans do not update it, because that write would conflict with every parallel recheck.

## Not built

A token that the deployment does not create, and partial releases and seizures. The liquidator has no cache of the loan book and sends one transaction at a time, so it was not measured against the target of 10,000 positions in 30 s.
