# Contract version 5: no single key takes or freezes the funds

**Problem.** Testers who followed the manual robbed or froze a deployment with one key of nearly every role. The table of each role's powers is in [the manual](../../docs/lend/governance.md#if-a-key-is-stolen), and `internal/lend/stolenkey_test.go` has its tests.

## Removing a stolen admin

| Option | Result |
|---|---|
| Any admin revokes at once (version 4) | The thief is first. |
| Only after the delay | Admins cancel each other's revocations for ever, unless the target cannot cancel. Even then the thief keeps its immediate powers for 48 hours. |
| A pending revocation suspends its target | The thief suspends the honest admin. |
| The delay, or a second account; the target cannot cancel (chosen) | One key removes nobody, and two remove the thief at once. It needs two admins and a guardian, so a public network requires them. |

## Losses of the vault

A deployed vault cannot be upgraded, so every fix is in the three functions that it calls: `getVault`, `payLender` and `updateInterestRate`.

| Option | Result |
|---|---|
| A waiting period for redemptions | `payLender` does not learn the owner, and a lender can keep a request open permanently. |
| Deduct known bad debt from the assets | A lender redeems before anyone has checked the position. A mark that is reversed lets a buyer time that. |
| Close the vault for a fixed time after a crash | It fails if the liquidator is late. |
| Refuse while a debt is uncovered, with a cached pass over the book (chosen) | Exact for prices, interest and reorgs. Normal redemptions check nothing, because the pass yields a price down to which it holds. A theft counts only once someone has checked the position. |

Uncovered debts of up to 0.1% are tolerated, or loans too small to liquidate would stop all lenders.

## Recoveries

Paying a recovery to the holders at the time of its write-off would be exact, but a deployed vault keeps no history of balances. A short vesting period only makes the late lender wait. Over a year, a recovery is like interest: it goes to whoever lends meanwhile.

## The premium

A time-weighted utilization needs a further write in each loan. Recomputing the premium after each change is exact, and writes the shared slot only when the rate moves by a basis point.

## Cost

Units of the work meter for one transaction on a position of about 5 deposits, without a vault, in the test harness. The mission's mix is in the last row.

| | Check | Borrow | Repay | Claim | Audit of 10 | Liquidate | Price |
|---|---|---|---|---|---|---|---|
| Version 4 | 12,163 | 16,580 | 15,303 | 16,039 | 19,125 | 26,808 | 14,840 |
| Version 5 | 12,160 | 16,619 | 15,292 | 16,044 | 19,091 | 26,878 | 15,226 |
| Share, % | 30 | 25 | 20 | 10 | 4 | 0.8 | 0.2 |

The mix costs under 0.1% more. The new flags share a slot that loans already read. The code needed a fourth module, `LendTreasury`, which is last in the chain so that a price takes no further call.
