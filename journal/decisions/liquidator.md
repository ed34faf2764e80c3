# The liquidator on a book of 100,000 positions

**Target.** On one machine, a fall of 30% makes at least 10,000 of 100,000 positions liquidatable. The shipped services clear them within 30 s,
repayments keep a p99 under 1.5 s, and every coin and token then reconciles.

**Result.** Met in 13 to 20 s with 1 to 3 deposits in a position. Missed with the mission's 1 to 20 deposits: 44 s.

## Method

`pinbench liquidation DIRECTORY --seed N` runs 4 validators, 3 simulator nodes, the price feed, the liquidator, the custodian and the load generator. All of them shared 4 cores
of a 32-core Intel Xeon VM, whose other cores were busy. Compilers of other jobs took up to a fifth of these 4 cores.

- The book is in the genesis state. 14% of the positions owe 49 to 79% of their collateral's value, and the others 13 to 26%. There is no vault, and one key holds the deposits.
- The clock starts when the HTTP source's price falls, just after the feed has read it. So each time includes a whole interval of the feed.
- Borrowers repay in an open loop, 200 a second. Latency runs from the scheduled time to the verified receipt, for the repayments between the fall and the last seizure.
- After the custodian has paid every seizure, the benchmark finds each deposit of the dataset once, and checks every account's balance against the receipts. Then it runs `lend export` and `lend reconcile --from-height 1`.

## The first liquidator

It read the whole book in each round, which took 15 s. It took one deposit from each position, and waited in turn for an approval and for a batch of 16, each with a gas estimate at every node.
That gave 80 seizures a second: 6,688 of 18,639 when the run was stopped after 100 s, at 7% steal.

## Decision

| Change | Why |
|---|---|
| A copy of the book, kept current by events | A price change needs no read. Loans, repayments and seizures carry the new debt, so only the rarer events cause one. |
| A sweep of 1,024 positions in each round | Interest, reorgs, thefts and a node that omits logs leave no event. One mechanism covers all four. |
| All seizures of a position are planned at once, with the contract's arithmetic | A position needed one round for each deposit. |
| 16 transactions of 32 seizures at once, with the highest gas limit, and one approval for each round | An estimate executes the batch at every node, and cannot see the earlier batches. A batch that still runs out of gas is halved. |
| A new plan after each such group | Prices, borrowers and other liquidators change the book. A refused account is read again, and waits for the next round. |
| The feed reads every 3 s, not 10 s | The wait was 10 of the 26 s of the first run. |
| `--min-repayment` is 0, not 20 | A position of deposits below 20 tokens was never liquidated. The operator's liquidator exists to protect the pool, and loses at most a deposit's payment fee. |

The first five were measured only together. A sliding window of transactions was not built: it would need its own recovery from nonce gaps, and would plan from a book that pending batches are about to change.

## Runs

| Seed | Deposits in a position | Liquidated positions | Seizures | Cleared, s | Repayments: p50 / p99 / max, ms | All paid, s | vmstat: runnable; idle; steal | Reconciled |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 to 3 | 10,718 | 18,639 | 19.5 | 128 / 304 / 405 | 133 | 147 to 255; 4 to 9%; 15 to 32% | Yes |
| 2 | 1 to 3 | 10,659 | 18,474 | 16.4 | 116 / 289 / 362 | 138 | 135 to 222; 7 to 32%; 0% | Yes |
| 3 | 1 to 3 | 10,740 | 18,510 | 13.4 | 102 / 196 / 215 | 135 | 156 to 216; 19 to 26%; 0% | Yes |
| 1, feed at 10 s, another network on two of the cores | 1 to 3 | Not counted | 18,639 | 26.4 | 119 / 675 / 739 | 13,656 within 300 s | 262 to 324; 22 to 28%; 0% | Timed out |
| 4 | 1 to 20 | Not counted | 86,077 | **44.3** | 108 / 211 / 272 | Stopped | 111 to 177; 14 to 42%; 0 to 3% | Not run |
| 4, with 32 transactions at once | 1 to 20 | Not counted | 86,081 | **34.5** | 111 / 271 / 327 | Stopped | Steal 1% | Not run |

Each book had about 101,000 positions. Every repayment got a receipt. The contract refused no seizure in the runs of seeds 1 to 3 and the first of seed 4.
A run of 20,000 positions, beside that other network and at about 20% steal, reached only 410 seizures a second, with a p99 of 673 ms. At that rate the full book would take about 50 s.

## What limits it now

A profile of seed 1 puts about a tenth of the CPU time in the liquidator, and most of the rest in the four validators, which each execute every seizure.
A seizure costs about 10,000 of serial work, because all of them write the pool's balance and the list of payouts. The default rate of 75 million a second therefore allows about 7,000 seizures a second.

The liquidator reaches 2,200, because it waits about 230 ms for each group of 512. Groups of 1,024 gave 2,800 in one run, but made 14 of 50 sampled blocks full, and a borrower can wait behind a whole group.
On the contended cores above, the p99 with 512 was already 675 ms. So the smaller group stays. The mission's shape needs 3,400 a second, which probably takes a sliding window.

## Found on the way

- `lend export` never reconciled for loans in the genesis state. It now enters them from the state of block 0. `lend reconcile` left their deposits unchecked, and now has `--from-height`.
- `lend export` took 85 and 89 s on this book, and 161 s beside other tests. It reads its last state at its first height, so it comes close to the 100 s for which a node keeps a state by default. The benchmark gives it a node that keeps all.
- The liquidator needs 5 to 15 s after a start to read 200,000 deposits, and 16 to 31 s for a million. It seizes nothing until then.
- The custodian pays about 140 seizures a second. About 2,650 surpluses stayed unclaimed in each run: few of these borrowers are registered with it, and some surpluses are below the minimum deposit.
