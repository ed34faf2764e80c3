# Dolmen Lend: storage, bounded positions and liquidation

Measured 2027-01-08 on a shared 32-core VM with a load average of 30 to 60, solc 0.8.37 (via IR) and go-ethereum v1.17.10.
Gas is exact. Times are noisy. Options without numbers were rejected by reasoning, and not built.

## The recheck loop

**Problem.** The target load has about 100,000 queries a second with keys from contract storage, most of them from
`auditPositions`, and no answer may be cached.

**Layout.** A position is one header slot (debt, rate snapshot, impaired mask, count) followed by its output ids. The value
comes from the precompile's answer and the recorded states are one bit mask, so a recheck reads one slot for each deposit and
writes nothing unless a state changed. An audit emits one summary event, not one for each position.

`go test ./internal/lend -run - -bench AuditPositions` audits 100 positions of 10 deposits:

| Variant | Gas per deposit | Gain by itself |
|---|---|---|
| Solidity loops over the library's accessors, 200 optimizer runs | 3,545 | |
| The same with 2,000 runs (rejected: the creation code grows from 18.0 to 21.2 KB) | 3,520 | 25 |
| 200 runs, and the summing loop in assembly (`sumSpendable`) | 3,384 | 161 |
| And the storage copy in assembly (`getStoredOutputs`) | 3,255 | 129 |

[Execution speed](execution-speed.md) has the later steps to 2,853, which include the 2,000 runs after all.

The floor for this layout is 2,710: a cold SLOAD (2,100), the lookup (400) and a tenth of the header slot.

A wrong guess: that the optimizer would drop the bounds checks from the plain loops. The first version failed the gas
limit that its test had been written with (3,254 against 3,150 for each deposit of a full position).

The gain in time is small. Five alternating runs gave 8.9 to 11.7 µs a deposit (median 11.2) before, and 9.5 to 11.1 (median 10.4)
after. One profile of each splits that up:

| µs per deposit | Before | After |
|---|---|---|
| Precompile, of which about 3.8 is the naive test view and not the real index | 4.2 | 4.0 |
| SLOAD and its access list, on `state.StateDB` | 3.9 | 3.9 |
| All other EVM work | 2.3 | 1.7 |

So the state layer now costs more than twice the contract's own code. Not tried: one precompile call for a whole audit. It
saves one call for every 10 deposits, and needs a second pass to split the answers.

## Interest without a global write

A compounding index that each loan updates makes every loan write one slot. A linear index that is never updated charges late
borrowers less than the stated rate. The contract instead integrates the rate over time, which changes storage only when the
parameters change, and each position stores the integral at its last change. The cost: interest compounds only when the
debt changes, and the total debt is not in storage, but has to be summed from the positions. The pool's token balance
remains a shared slot.

## Bounded positions

Anyone may claim, so a cap alone lets a stranger fill a position and block the owner's top-up before a liquidation.

| Option | Why not |
|---|---|
| Minimum value and a cap | Filling 32 slots costs only 0.0032 coins. |
| Slots reserved for the owner | Once they are used, an unhealthy owner can neither add collateral nor release the dust. |
| Anyone may replace the least valuable deposit | A stranger could replace a large deposit while a reorg impairs it, and liquidate after it returns. |

Chosen: only the owner replaces, and only with a deposit that counts more. An evicted deposit stays credited. Releasing it
needs a position within its limit, and anyone can reinstate it into a free slot, so a debtor cannot use eviction to
withdraw collateral that a reorg had impaired.

## Liquidation

If the liquidator chose the repayment, one base unit would seize a whole output and send nearly all of it back as surplus. That
surplus backs nothing until it is paid, confirmed and claimed, so the rest of the position could be liquidated as well. The
repayment is therefore as much as the output covers, and a surplus exists only when no debt remains.

## Payee scripts

The first version checked only the length of a payee script, 22 to 34 bytes. One external transaction pays the payee and the surplus,
so a liquidator who gave up the payee's share could name a non-standard script and block the borrower's surplus for ever.

| Option | Result |
|---|---|
| The custodian omits a non-standard output | The payee's share needs another owner, and `reconcile` a second rule. A mistyped release still loses the deposit. |
| Two transactions | The second spends an output of the first, so attempts no longer all conflict on the deposit. |
| The contract accepts only the five standard templates | Chosen. The refusal comes before anything is irrevocable, for releases too. |

Witness versions above 1 are refused: Bitcoin Core relays such outputs, but btcd does not. Dust needed no change. The custodian already
adds a share below 546 satoshis to the fee, and a property test now checks its payments against btcd's relay policy.

## Merkle proofs

Refusing 64-byte transactions stops an inner node from passing as a transaction. It does not stop the converse: a mined
64-byte transaction that passes as an inner node above a forged leaf. The proof therefore also carries the coinbase's branch,
which must have the same length.

## Deposit addresses

`eth_call` results are not verified, so a client that read the custodian key from a lying node would show that node's address to
the depositor. The deployment record carries the keys, and addresses are derived from it.

## Version 2: code size

The price bound, the account list, migrations and payout proofs took the deployed code over the limit of 24,576 bytes.

| Optimizer runs | Deployed bytes, first draft | |
|---|---|---|
| 2,000 | 27,090 | Too large. |
| 500 | 23,401 | Chosen. With the new code, an audit rose from 2,853 to 2,871 gas a deposit. |
| 200 | 23,109 | |

A second implementation behind a fallback would have kept 2,000 runs, at the price of two deployments for each upgrade. The first attempt lowered the runs for all
contracts, which changed the benchmark's QueryProbe. They are now set for each binding.

## Version 3: code size

The fixes of version 3 took the code to 25,654 bytes. Two stateless functions moved to `ExternalHelper`, which the constructor creates (24,953), and the
optimizer runs fell to 200 (24,583). Moving the check of payee scripts too was expected to save 150 bytes and saved 5. Storing an expiry time in place of
an update time removed the last 2. The next addition must move more code out.

## Version 2: the price bound

A bound on one update does not stop a feed that walks. A tight bound refuses a true crash, and then loans continue at the old price. So the default is
wide, a factor of two, which catches a misplaced decimal point, and it holds for a one-hour period. A wrong price inside it can still cause liquidations: a fully
drawn loan is liquidatable after a fall of 12.5%.
