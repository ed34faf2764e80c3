# A slow validator serves its clients from its peers' blocks

## Problem

A few machines always execute seconds late; on one fleet they had 40 to 49% of their CPU time stolen. A client with one endpoint waited for that execution.
At a lag of about 5 s the validator lost its lease and refused every send. At `dc017e0` up to 42 transactions failed so in 16 s.

## Options

| Option | Result |
|---|---|
| Forward the request to a faster peer | A lying peer could then choose the answer of an honest node. |
| Fetch one receipt proof for each transaction | It proves no log index, which `eth_getTransactionReceipt` must have. It proves no absence either, so it gives neither `null`, a nonce nor the latest block. |
| Ask f+1 peers for equal answers | 50 executions for each read |
| **Fetch whole certified blocks** | Chosen. The history service, its upload limits and its verification already existed. |

The fetched blocks count as certified in a second level of the confirmation, so the proof in [confirmed reads](read-confirmation.md) applies unchanged.
A nonce is exact for an account without code: only its own transactions, an EIP-7702 authorization or a contract's creation can raise it. The last two make the request wait for execution.

Two promises changed. A validator in the state `syncing` may accept sends, and its gas estimates may use a state that is 20 s old. Without either, a wallet still fails at a lag of 5 s.

## Result

4 validators on 3 cores, 400 tx/s elsewhere and 20 a second at the slow validator. A temporary build made it sleep for 140 ms before each of 229 blocks, so its lag grew to 9.5 s. One run each:

| Clients of the slow validator | Before | After | After, beside a peer with `corrupt_replies` and `slow_replies` |
|---|---|---|---|
| Failed transactions in 50 s | 437 | 0 | 0 |
| Worst p99 of 10 s: our client; viem; ethers, ms | Infinite | 373; 518; 756 | 417; 499; 688 |
| The same while it had no lease | Infinite | 180; 295; 403 | 176; 288; 362 |

The worst window is the onset, before the validator is two blocks behind. In both later runs one transaction with an exact estimate ran out of gas on a state 3.6 s old, which failed the checker.
The fault `slow_cpu` did not reproduce the problem on 3 shared cores: at a speed of 0.15 the validator never lost its lease.

## Cost

For a block of 300 transactions and 171 KB, on one core:

| Step | Time |
|---|---|
| Encoding, at the peer | 0.6 ms |
| Decoding and verifying | 7.7 ms |
| The same with every sender recovered, as the backfill does | 29 ms |
| Tries for proofs, if a client asks for one | 1.2 ms |

So senders are recovered only for a receipt, or for a transaction with the nonce in question. The rest takes 0.09 cores from a machine that is already slow, which lengthens its lag.
Only a node that is behind a quorum fetches, and only with clients. Comparing it with the f+1 fastest instead would make two thirds of the validators fetch in every overload.

## On 76 machines

One run of commit `5766f29a`, at the mission load with 150 tx/s each from viem and ethers. **It missed the targets.**

| Window | viem p50; ethers p50 | Failed: wallets; other clients with one endpoint | Reads, p50 / p99 in regions a; b; c |
|---|---|---|---|
| 15 s without reads | 412; 643 ms | 80 of about 4,400; 11 | |
| 14 s with 3,000 reads a second | 453; 737 ms | 78 of about 4,300; 6 | 130 / 1,675; 128 / 343; 216 / 324 ms |

- Every failure was in region b, where two machines had 41 to 53% of their CPU time stolen. One executed 3 to 11 blocks a second, against the network's 10, and took snapshots repeatedly.
  Fetched blocks cover a lag that ends, not a machine that is too slow for the load. Their cost adds to its deficit, which we did not measure apart.
- We did not find the cause of the tail of reads in region a, which had neither of those machines. The record of the reads was not kept.
- The checks of relayed signatures took 10% of a voter's CPU time. That commit did not batch them yet.

## A mistake

The first version asked distant validators only after all near ones had failed. One silent near peer then held each fetch for 10 s. The near attempt now ends after 1 s.

## Not solved

- A stale estimate is too low more often than a fresh one, and ethers and viem add no margin. It now [includes the sender's own transactions](../bugs/rpc/estimate-ignores-the-senders-receipts.md).
- `eth_call` and other reads of the state still wait for execution.
- A validator that stays slower than the load passes 20 s of lag, and then refuses its clients.
- A follower fetches nothing, because it learns a certificate only after executing the previous one.
