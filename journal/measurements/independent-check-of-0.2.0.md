# Independent check of release 0.2.0

A model's check of commit 1dce8d18, by a model that wrote none of the code. It recorded what clients sent and got back while real processes failed under load, and compared that record with each promise.

**No receipt was lost or changed, no read missed an earlier receipt, and no query got a wrong answer.** One documented promise about old blocks [was false](#the-one-broken-promise).
The check covers 4 to 7 validators at a few hundred transactions a second, so it says nothing about [150 validators or the mission's load](#not-checked).

## Method

The harness extends an earlier tester's black-box recorder and checker. It shares no code with the checker of `pinbench`, and is not in this repository.

- **Network.** Validators, a follower, the custodian, three signers and the simulator ran as processes in one network namespace, with a proxy on each link between nodes and to Bitcoin. Each network had 7 or 9 cores of a shared Xeon VM.
- **Clients.** 18 borrowers deposited, claimed, borrowed, repaid and released, two liquidators raced, and 20 to 40 senders called `checkCollateral`. A contract logged the precompile's answers to random queries.
  These transactions went through the Go `MultiClient`, which verifies each receipt. After each receipt of a borrower, liquidator or query, about two random nodes were asked for a nonce, a receipt, a height or a call. Other clients read old blocks, logs and subscriptions at every node.
- **Faults.** At most f validators at a time were killed, paused, cut off in one or both directions, wiped, restored from an old disk, or replaced by `pinbench liar`. The leader was the first choice in half of the draws.
  Meanwhile Bitcoin split, withheld blocks, had reorgs of 3 to 20 blocks and returned to orphaned branches. One signer at a time was killed or paused, and the custodian lost its state or ran twice.
  An overload was 120 open transactions of about 2.5 million gas for 22 s, during which one leader was paused and the next was killed.
- **Model.** The checker parses the simulator's blocks on every branch, and computes each expected answer at the block's pin. It takes the final local chain from one archive validator, and compares every other node with it. A liar's unverified answers are left out.

| Seed | Validators | Blocks | Verified receipts | Depths of the pin's reorgs | Liars | Overloads | Changes of epoch | Payouts paid | Longest gap, s |
|---|---|---|---|---|---|---|---|---|---|
| 101 | 4 | 1,891 | 28,972 | 9, 3, 1, 3 | 1 | 1 | 1 | 81 | 0.3 |
| 202 | 7 | 3,992 | 87,062 | 17, 11, 31, 9, 1, 2, 24 | 10 | 1 | 1 | 281 | 1.1 |
| 303 | 4 | 4,774 | 148,006 | 11, 30, 5, 17, 1, 6, 17, 4, 2, 8 | 6 | 2 | 3 | 376 | 1.0 |
| 404 | 7 | 4,123 | 87,588 | 5, 1, 17, 5, 9, 22, 6 | 10 | 1 | 2 | 315 | 1.1 |
| 505 | 4 to 5 | 9,920 | 74,829 | 9, 5, 14, 6, 17, 9, 1, 5, 17, 5, 1, 6 | 0 | 2 | 5 | 256 | 7.6, with all nodes killed |
| 606 | 4 | 8,446 | 141,496 | 5, 9, 17, 1, 6, 3, 6, 1, 17 | 1 | 1 | 2 | 271 | 1.1 |
| 707 | 4 | 2,287 | 39,713 | 17, 6, 5 | 6 | 0 | 0 | 143 | 3.4 |

A reorg that removes 8 blocks moves the pin by a depth of 5. Bitcoin had a block of 100 transactions each second, except as below. Each run had 1 to 6 minutes of faults, and then 80 s without. The seed selects the draws of the faults and the simulator, but timing differs between runs.
Seeds 101, 303 and 404 lowered the work rates to between a quarter and a half of the defaults, so that the overload did not saturate the cores. The liars' own counters show that each of the 39 lies was told at least once.

- **Seed 505** had blocks of 1,000 transactions every 2 s. It removed and added validators, and twice killed all nodes at once, which exceeds f.
- **Seed 606** had blocks of 4,000 transactions every 2 s, and its validators caught up by snapshots.
- In those two, the checker twice did not finish in time, probably because old traces with queries by address are slow. It was run again on the same records without repeating traces, so their traces are unchecked. Their block counts include that idle time.

## Promises

The list comes from the brief, the README, the [promises](../../docs/promises.md), the [trust model](../../docs/trust-model.md), the [RPC reference](../../docs/reference/rpc.md), [the transaction path](../../docs/design/transactions.md) and [Dolmen Lend](../../docs/lend/README.md).
The counts are totals of the runs in the table above.

| Promise | How it was checked | Count | Verdict |
|---|---|---|---|
| `no_loss` | The final chain has each verified receipt, with its block, index, status, gas and logs. | 607,666 | Held |
| A transaction executes once, and a resend returns its receipt | No hash is in two blocks. Duplicate sends, and resends up to a minute later, return the final receipt. | 653,722; 24,471 | Held |
| A valid transaction gets a receipt | Each send before the last 30 s has one. No honest node gave a final error or an invalid proof. | 601,360 | Held |
| One dishonest node cannot forge a receipt | The client refused 54 forged proofs, and returned no false receipt. | | Held |
| Old receipts stay provable | A random node proves an earlier receipt, or refuses retryably. | 47,121 | Held |
| A read at `latest` includes every earlier receipt, from any node | Reads just after a receipt, also those queued at a paused node; polls of the latest block. No slack was allowed. | 248,422; 81,395 | Held |
| A node that is behind gives a retryable error | The codes of the refused reads after receipts; old receipts are never `null`. | 8,204; 101,769 | Held |
| `agreement` | Each node's final blocks, and each block that a node showed during the run | 211,472; 81,395 | Held |
| Each query follows from the pin alone | Answers logged in blocks equal the model: output queries; collateral sums | 34,060; 461,818 | Held |
| | The same by `eth_call`, and by `pin_getOutputs` | 118,093; 161,249 | Held |
| Queries by address | `getBalance`, first pages of `listOutputs`, and `getSpender` equal the model: in blocks; over RPC | 33,907; 117,510 | Held |
| A call at an earlier block works, even if a reorg removed its pin | Reads and traces are repeated at the archive after the run. | 128,185 | **Broken:** 172 traces were refused. No answer differed. |
| `replay` | `pinchain replay` of each node's data gives the hash and state root that the network showed. | 42 | Held |
| `pin_monotonic` | Height and work rise at each move, and the pin has 3 descendants. | 2,472 | Held; see the [false positives](#false-positives) |
| `reorg_visible` | Each event equals the model's fork, depth and `deep`. Exactly the removed anchors get `AnchorOrphaned`. | 52 | Held |
| `credit_once` | Each credit is the first, for the right account, and unspent with 6 confirmations. No valid claim was refused. | 2,273; 10,326 | Held |
| A loan pays once, against real collateral | One transfer for each loan; loans and releases are within 70% of the model's collateral; liquidations are above 80%. | 20,785; 22,206; 302 | Held |
| `superfinal` | Each accepted anchor has the block's hash and 6 confirmations. The tag never falls at a node, and is never early. Anchoring resumes after the faults. | 1,954; 21,365 | Held |
| `blocks_continue` | No gap between block timestamps exceeds 10 s. | 34,216 | Held |
| `pin_recovery` | Time from each heal, release or reorg until the pin is on the best chain, within 2 blocks of `tip - 3` | 78 | Held; at most 0.9 s |
| A node with an old or empty disk catches up by itself | After each round of faults, every node becomes current, and none exits. | 134 | Held; at most 26 s |
| A payout is paid once, as ordered | Each spend of a deposit, on any branch, has the announced txid, the payee and the surplus. After the run, each payout is paid unless its deposit is gone. | 2,462; 1,723 | Held |
| Signers wait for superfinality | Before each payment was mined, an anchor of its announcement had 9 confirmations. | 2,462 | Held |
| The custodian claims each deposit | Each mined deposit is credited at the end. | 2,265 | Held |
| Subscriptions, filters and `eth_getLogs` miss nothing | No gap, repeat or reordering of logs over WebSocket; ranges equal the final chain. Heads and polling filters passed too. | 3,592,258; 27,456 | Held |
| A few senders cannot crowd out the others | In each overload, at least 217 of 218 or 219 blocks were full and three terms were seen. Lending had a median of 119 to 208 ms, and a maximum of 1.3 s. | 8 | Held |
| `pinchain verify` and `lend reconcile` accept an honest history | Both exit with status 0. The result of `reconcile` with seed 606 was lost in the harness. | 7; 6 | Held |

## The one broken promise

The RPC reference said that a call at an earlier block sees Bitcoin as of its pin, even if a reorg removed that pin, and fails with -32002 only while the node lacks the data.
But `getBalance` and `listOutputs` keep failing there with `external block ... is not in the output index`, although the node is current and has the blocks. So do calls and traces that use them, and traces of later transactions of the same block may too.

To reproduce it on a devnet, note the latest block, run `pinchain sim reorg 8 --length 12`, restart the devnet, and call `pin_getBalance` at the noted block. `pin_getOutputs` and `pin_getSpender` still answer.

`GetHistoricalView` of the output index rebuilds an orphaned branch that has left memory. `ListChanges`, from which the script index derives an old version, opens the parent block without that step.
No answer is wrong, and neither catch-up nor replay was affected. The code was frozen, so the [reference](../../docs/reference/rpc.md#state-history) and the [limits of the script index](../../docs/design/script-index.md#limits) now state it.

A related cost: a balance at a pin 700 small Bitcoin blocks back took 0.5 s, against 2 ms for a single output.

## False positives

The checker reported three other failures, which were its own:

- With seed 404, the checker found no third descendant for one pin. It learns Bitcoin's blocks by polling the tip every 100 ms, and a reorg had removed that descendant between two polls. The simulator's stored blocks contain it.
- With seed 505, it found a gap of 161 s. The harness had stopped all nodes for that time, between two runs of the checker.
- With seed 606, 12 queries at old blocks got -32000, `no longer holds the external view`. That is the documented code for a state that the node no longer has, as after a snapshot. The checker did not know this wording.

## The checker can fail

19 single corruptions of the passing record of seed 101 were applied at once. Each failed its own check, and two more checks failed as side effects of a false timestamp and false tips. The other 47 checks still passed.

| Corrupted | Corruptions |
|---|---|
| Receipts | Another index; no receipt for a send; a receipt that the chain lacks |
| Reads | A stale nonce; another block hash; a balance 1 satoshi higher; a batch in another order; an early superfinal height; a gap in a subscription |
| The chain | A second credit; no reorg event; another collateral; an anchor of another block; a pin with less work; a gap of 11 s; a pin that is off the best chain for over 30 s |
| Payments | Another payee; another txid; a payment before its anchor |

## Not checked

- **Scale:** 150 validators, 3,000 tx/s, 50,000 queries a block, 40 million outputs, and a return from 20,000 blocks behind. The networks had no wide-area delay, and relays of height rounds were used only by the follower.
- **Faults:** real power loss, damaged or full disks, wrong clocks, pruning nodes, retired or stolen keys, invalid Bitcoin blocks, and a shorter branch with more work.
- **Overload:** one that saturates the cores for long, the refusal rules, and whether an honest leader keeps its term at any load.
- **Receipt proofs** were verified by the product's Go client, not by a second implementation. The SDK, stock wallets and superfinality proofs were not used.
- **Queries:** later pages of `listOutputs`, the end of the spent window, headers and Merkle proofs.
- **Dolmen Lend:** interest, the vault, governance, key rotation, upgrades, the daily limit, children for stuck payments, thefts and the portal. The time of a signature was inferred from the time at which its payment was mined.
- **Bitcoin Core and btcd:** only the simulator ran.
