# An independent test of rules version 4 on real processes

A model that wrote none of the code tested the transaction path, the interpreter, payload files and the two lending services.
It found three bugs, and no lost receipt, fork or halt. All processes shared 2 cores of a VM, so no time here measures speed.

## Method

One network of 4 validators started as a devnet of `dc017e0`, and lived for 14 epochs. One validator had AVX-512 off, and one AVX2.
A throwaway client, which is not in the repository, sent each transaction to random nodes until it had a verified receipt or a final error, and recorded both.

| Load | Content |
|---|---|
| Nonces | Bursts of 8 in random order with mixed tips, gaps of up to 1 s, 4 replacements at different nodes, two transfers of 60% of a balance |
| Sizes and types | Transfers, 70 to 131 KB of data, types 0, 1, 2 and 4 |
| Delegation | An authorization that races the signer's own transactions. In two runs the target was random code. |
| Contracts | Random programs with loops, deep stack permutations, all four calls, precompiles, creations, self-destructs and transient storage. They log or return a hash of their memory, and most log the remaining gas. |

## Promises and results

The last audit covered 7,571 blocks, 24,911 distinct transactions sent and 17,301 executed. Most of the others were refused for lack of funds, after delegated code had spent them.

| Promise | Check | Result |
|---|---|---|
| A receipt is final; a transaction executes at most once | Each recorded receipt against the blocks | Held |
| A transaction with a final error is not in a block | Each recorded error against the blocks | Held |
| A waiting sender gets a receipt or an error | The errors and latencies | Held, but [some errors came only at the timeout](../bugs/transactions/invalidated-submission-keeps-waiting.md) |
| A read includes every receipt | The nonce at a random node, after a quarter of the receipts | Held |
| Results equal go-ethereum's | Every transaction on go-ethereum's own EVM and state: status, logs and at least its gas. Then the balance, nonce and 8 slots of 1,071 accounts. | Held. The audit accepted the node's word for 379 charges of work above gas, and 24 failures for work. |
| Calls, estimates and traces agree | Over 1,100 `eth_call`s against `debug_traceCall`; over 600 calls with their estimate; 1,502 traces against receipts | Held |
| Replay gives the same blocks | `pinchain replay` of 7,008 blocks on three nodes: one with cold files, and one after repairs. One ran without AVX2. | Held |

## Faults

| Fault, under load | Result |
|---|---|
| All `dc017e0` nodes killed, new program started, version 4 activated | Ready after 5 s |
| 7 kills of one validator, 2 of all, and 1 about a second into an epoch change | No receipt lost |
| 1 transaction, 128 KiB and 2^24 gas a block; the highest limits and rates with a window of 10 minutes | Every transaction was answered |
| An interval of 1 ms with a window of 3 ms | The same. One term ended by timeout. |
| The lowest rates | The same; a large transaction waited 13 s |
| An interval of 10 s | 6 transfers took 9 s. No other load ran. |
| A payload file truncated and another deleted, while the node ran | One -32603, a repair, and then all blocks equal to a peer's |
| 4 bytes overwritten in the current payload file | The node exited with the cause. Without that consensus store it caught up, and repaired its payload log at the first read. |
| Random bytes after the last payload; cold storage after 10 s; `retained_blocks = 1024` | All answers equal to a peer's, or 4444. The links were removed, with pruning only after about a minute. |
| A full disk (tmpfs) 3 times, and a start on it | It exited with `no space left on device`, and recovered. Each time a database write failed first, so no write of a payload file did. |

On a sole validator, 29 transactions and byte strings at or past a limit got a receipt or an error that names the cause. They included 131,072 and 131,073 bytes, a tip of 2^64 wei, 600 authorizations and a log of 1.5 MB.
`network propose` refused 9 invalid values with their cause. `init --profile pruned` changed only `retained_blocks`; no node ran from that file.

## The lending services

| Input | Result |
|---|---|
| HTML, an array, a Boolean, `"48,000"`, a byte-order mark, a number with spaces in a string | The source fails with its cause. The feed is unhealthy without a majority. |
| A body `50,000.12` | [Reported as 50](../bugs/lending/price-feed-ignores-trailing-text.md) |
| A report without a receipt | [Forgotten](../bugs/lending/price-feed-forgets-unknown-outcome.md) |
| One source sends a byte a second | Each round takes 10 s, and reports the others' price |
| A fall of 57%; of 45% | Refused and unhealthy; reported, and all 3 deposits seized across a kill of the liquidator |
| A forced price that differs from the sources | The feed stays healthy and silent. The manual now lists this, and that it cannot detect a stale source. |
| The node is down for 25 s | Both are unhealthy, and recover without a restart |
| 76 variants of `lend.json`, `genesis.json` and a key file, through `lend balance` | Each gave the same result or an error |

## Not tested

Power loss, lying leaders and so invalid entries that only a leader can create, followers, a price quorum, a large loan book, and queries of the external chain from random contracts.

## False alarms

The audit differed from the chain three times through its own faults: it did not credit tips to the zero address, did not model a failure for work, and then dropped the authorizations of such a failure.
