# Stock wallets, and the delay of a confirmation

## Problem

Every figure was for our Go client and its one synchronous call. A stock wallet first reads a nonce, an estimate and fees, and then asks for the receipt.
The targets are a p99 of 1 s for that sequence, and of 400 ms for a read. At `dc017e0` reads had a p99 of 1,504 ms on 150 machines.

We traced viem 2.58 and ethers 6.18 through a proxy. `test/clients/wallet-calls.test.ts` keeps the traces true, and the cohort `wallet` of `pinbench` repeats them.

| Library | Confirmation rounds in sequence, before | Now |
|---|---|---|
| viem | 2: the nonce beside the latest block; the receipt request | 1: `eth_fillTransaction` |
| ethers | 4: the nonce; the latest block; `eth_blockNumber`, which preceded the send in its batch; the receipt request | 2. The round of `eth_blockNumber` overlaps the transaction. |

Polling is no obstacle. Both libraries ask for the receipt once at once, and the node already held that request for 2 s. So no `blockTime` or `pollingInterval` is needed.
But the held request first waited for a round of its own, although only a `null` result needs one.

## The least time that the links allow

A reply must be younger than the request, and q = 100 must reply. Regions a (64) and b (49) need each other, and c (37) needs both.

| From | Round trip to a quorum | Then, until the block that was being finalized is certified there | Read |
|---|---|---|---|
| a or b | 40 ms | 0 to about 70 ms | 40 to 110 ms |
| c | 150 ms | 0 to about 45 ms, because the certificate travels beside the replies | 150 to 195 ms |

The second column is an estimate, which 7 validators with direct rounds confirm: their p99 was 115, 111 and 195 ms. Region c has a quarter of the users, so the floor of the p99 is 150 ms, and about 195 ms with our consensus.
With a transaction's floor of 249 to 288 ms, that of viem is about 400 ms. That of ethers is about 620 ms, with its seven batch delays of 10 ms. So ethers can meet 1 s, but not the goal of 650 ms.

## Changes

**No wait at the requester.** A node waited up to 50 ms between its nonces, and its relay up to 50 ms between rounds. The relay merges nonces anyway.
Measured with 30 probers in one process on 3 cores, the regions' delays, a fake chain without a wait for certificates, and 20 reads a second each. Three alternating runs, on a busy host:

| | p50 of all reads, ms | p99, ms | Messages a second, for one validator | CPU ms a second |
|---|---|---|---|---|
| Before | 103, 109, 93 | 255, 259, 236 | 316 to 322 | 57 to 59 |
| The nonce is sent at once (chosen) | 76, 94, 82 | 207, **286**, 219 | 316 to 330 | 57 to 60 |
| Also 25 ms between a relay's rounds | 63, 69, 79 | 184, 198, 225 | 423 to 438 | 71 to 72 |

The third costs a third more messages, and at 150 validators those take CPU time from the slowest machines. We left it: it is one constant, `maxRoundDelay` in `serveRelayRequests`.

**Batched signature checks.** 100 checks with `crypto/ed25519` took 10.7 ms on this host, and one batch of `curve25519-voi` with cached keys 2.9 ms. At about 15 proofs a second that saves a computed tenth of a core.
The library has had no commit since 2023, but CometBFT uses it. Its cofactored rule is the same for a single check, which the relay makes, and for a batch. `crypto/ed25519` at the relay would not be.
BLS was not built: by our estimate, signing 125 rounds a second would cost what the aggregate saves.

**No lagging relay.** Every validator was the relay of its region in turn, also one with half of its CPU time stolen. A reply now says whether its sender lags. This is tested, but its gain is not measured.

**Hedged reads.** The Go client left a lagging node only after about 2 s. `ReadHedged` asks a second node once a read exceeds the mean by three deviations. In region c that gives at best about 450 ms, so a slow node there still counts against the target.

**`eth_fillTransaction`** saves viem one round trip to its node and three requests. It saves no round, because viem already sent its two confirmed reads concurrently.

**The order of a batch.** Only the pair that ethers sends is exchanged, and the replies keep their order. Running all calls of a batch concurrently would break clients that read a value and then change it.

## Result

`wallets.toml` with 7 validators on 3 cores, at a twentieth of its rates. A network of that size uses no relays. p50 / p99 in ms, without and then with reads:

| | viem | ethers | Reads |
|---|---|---|---|
| With `eth_fillTransaction` only | 325 / 518; 339 / 473 | 529 / 878; 574 / 825 | 85 / 181 |
| All changes, beside our own compiler runs | 341 / 671; 388 / 637 | 475 / **1,081**; 563 / 867 | 108 / 229 |
| All changes, repeated without them | 323 / 485; 352 / 502 | 453 / 710; 517 / 756 | 94 / 193 |

Only ethers' gain of 60 to 70 ms at the median exceeds the noise. [The run on 76 machines](slow-validators.md#on-76-machines) missed both targets.

## Rejected

| Option | Reason |
|---|---|
| Treat `eth_getBlockByNumber("latest")` as advice when it is in a batch with fee methods | It would save ethers a round, but weaken a read at `latest`. |
| Start rounds ahead of requests | A round from before the request proves nothing about it. |
| Let the cohort sign with the exact estimate | A collateral check ran out of gas when the position gained a deposit after the estimate, and the checker has no model of gas. Real wallets that add no margin have the same risk. |
