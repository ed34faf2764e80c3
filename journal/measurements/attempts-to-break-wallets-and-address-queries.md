# Attempts to break wallets, slow validators and queries by address

A model that wrote none of this code tested commit `9a42fa11` and the fixes below through the users' interfaces. The network was a devnet of 4 validators with a custodian, a portal and, for part of the time, a follower.
It shared 2 to 4 cores with other programs and carried fewer than 10 transactions a second, so the times say nothing about capacity. Each case ran once.

A temporary build made one validator execute each block a fixed time after its timestamp. That gives a constant lag, which `slow_cpu` does not on shared cores.

## Bugs

| Bug | Trigger |
|---|---|
| [An estimate ignores the sender's receipts](../bugs/rpc/estimate-ignores-the-senders-receipts.md) | Deploy a contract and call it, at a lag of 0.5 s |
| [A new account cannot send](../bugs/rpc/estimate-ignores-the-senders-receipts.md) | Fund an account and send from it, at a lag of 8 s |
| [A late receipt becomes an error](../bugs/rpc/late-receipt-fails-on-a-slow-validator.md) | The transaction waits for 3 s, at a lag of 8 s |
| [A remaining allowance blocks a repayment](../bugs/lending/remaining-allowance-blocks-a-repayment.md) | `--token` with a token like Tether's |
| The SDK's `block` did not take a number | Pass a page's `localHeight`, as the comment of `listOutputs` says. The node refused it with -32602. |

All are fixed. The three on slow validators need a sequence of dependent transactions or a late receipt, and the benchmark's wallets send independent ones at long intervals.

## What held

### Reads after a receipt

Three senders used all nodes, one of them the slow validator first. After each receipt, random nodes were asked for the height, the latest block, the pending and filled nonce, the receipt, its proof, its block and the recipient's balance.
Each answer had to cover the receipt, and receipts had to be equal in every byte. A retryable error was allowed. About 9,800 answers after 1,120 receipts had no violation:

| Fault | Observation |
|---|---|
| A lag of 7 s, beside a peer with `corrupt_replies`, `false_checkpoint_votes` and `extreme_messages` | The slow validator returned receipts, apart from two sends that timed out after 4 s, and refused reads of the state. |
| A reorg of 12 blocks, and then a change of the epoch, at that lag | It refused no send. |
| A pause of 6 s at that lag | It refused 3 sends, and then served from fetched blocks again. |
| A follower of only the slow validator and the liar | It refused while both were behind, and gave no old answer. |
| Six kills, and an empty disk | Refusals until it was current |

After the last fix, 2,400 more answers also covered the nonce at `latest`, the transaction and the full block, through a change of the epoch and a pause of 3 s.

### Queries by address

One of the senders called a contract that logs a balance, a page of outputs and 22 spenders. So a node with another answer would have computed another block hash.
A reader compared the balance and all pages of up to six scripts across the nodes, up to 400 blocks back, and each balance with the sum of its pages. It had 741 replies, which all agreed, but only 35 from the faulty validator.

| Fault of one validator | Observation |
|---|---|
| The script index is deleted, and the node is killed three times during its start or the build | It built the index, and executed the waiting blocks. |
| A byte is changed in each page of the layers and of 60 spender tables, during a reorg of 25 blocks | It logged the checksum, and rebuilt the index. |
| An empty disk, the route `snapshot` and `retained_blocks = 512`, with a reorg of 15 blocks during the return | It became current. |
| `pinchain replay` of the follower | 12,855 blocks, 14,328 queries and 3 reorgs matched. |

The index had about 10,000 outputs. No kill was aimed at a merge, and the snapshot was too small to interrupt, so its leases were only read.

### Clients and commands

| Interface | Cases |
|---|---|
| SDK | Verified receipts equal the node's for types 0, 1, 2 and 4, a creation, a failed one and 100 KB of data, over a WebSocket, and for blocks of two ended epochs. A pruned node gives an error that names the cause. |
| viem | `prepareTransactionRequest` with each of those types, only a tip, and only a fee cap |
| `pin_getBalance` | Upper case, spaces and a pay-to-anchor address work. Another network's address, a URI and a hash without `0x` are refused with the expected form. |
| Portal | 45 concurrent first claims of 3 deposits, of which 15 disconnected early, made the sponsor send 3 transactions. Another account's deposit is refused without one. |
| `lend export` | It reconciles after a liquidation, the release of an output below the minimum, a reorg of 30 blocks that removed collateral, a write-off, and a repayment after that. |
| `lend --json` | 15 commands print one object, also after a refusal and without a node. |
| Variants of `lend.json` | 12 of 18 give the same result. The other 6 are no valid record, and the error names the line or the cause. |

### Read, but not run

Whether a payload's sender hints earn their discount does not depend on a node's cache, also for malformed and unprotected transactions and the system's sender. The pacer and the leader's credit showed no state without progress.
No load here reached either of them.

## Still true

- On a validator without a lease, `eth_call` is refused. ethers reports that as "missing revert data".
- An estimate on a slow validator can miss another account's transaction of the last 20 s, such as the deployment of the recipient.
- viem abandons a request after 10 s and repeats it three times. At a lag of 13 s, the first transaction of a new account took 21 s.
- In a `pinbench` run with stock wallets and one pause of 4 s, every check passed, but 9 of about 200 wallet transactions were refused as syncing. All were scheduled during the pause or the second after it. Neither client retries that error.
