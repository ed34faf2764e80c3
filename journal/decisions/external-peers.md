# External peers on real networks

## Problem

The peer code had met only the simulator and btcd on loopback. A review with slower and less helpful peers found five faults:

- 900,000 headers over 20 Mbit/s had not arrived after 5 minutes, by which time 8.9 million had been sent.
- `pinchain genesis` took an empty reply from a syncing peer for a complete chain, and pinned height 0.
- A pruned peer disconnected at each request for an old body, without a cause in our log.
- After `invalidateblock`, the node kept attesting the old branch.
- btcd's decoder allocates for a declared length before it reads: 32 MB for a `reject` of 5 bytes.

No Bitcoin Core build was available. Its behavior comes from copies of `net_processing.cpp` and `validation.cpp` in public repositories, and a mock peer imitates it.

## Slow links

Every timeout measured the time to a complete reply, and then repeated the request. The repeat queued behind the reply, and made the next one later still.
Longer timeouts would only move the bandwidth at which that starts. So:

- A ping follows each `getheaders`. Peers answer in order, so nothing is repeated before the pong.
- Timeouts count from the last byte of a body or of a long header reply.
- A second peer is asked after twice the time that the fastest peer lately needed, and at least 1 s. If all are slow, the link is the cause.

The tests run the production code under a fake clock, on an in-memory link with one token bucket, so the machine does not affect them. The changes were measured only together.

| Link | Before | After |
|---|---|---|
| 900,000 headers, 20 Mbit/s | See above | 900,329 sent, in 29.2 s; the link needs 29.2 s |
| 60 bodies of 500 kB, 3 peers on 4 Mbit/s | 75 sent | 60 to 63 sent in all three cases |
| The same, 1 peer on 500 kbit/s | 19 blocks indexed after 75 were sent | |
| The same, 3 peers on 250 kbit/s | None indexed after 75 were sent | |

Each peer still sends all headers. Sharing one download would save 146 MB once, with three peers on mainnet, but the node must know each peer's own chain.

## Finding a rollback

No message says that a tip has moved back. For a locator at or above its tip, Core sends an empty reply, the same as when nothing is new. So a poll now starts one block
below the peer's last header, and after an empty reply twice as far back, until a reply names the tip. That costs 81 bytes a poll.

A reply cannot be told from an announcement, and btcd announces each block of a reorg separately, so "the last header is the tip" would report false rollbacks.
A tip counts as confirmed only if exactly one `headers` message came between the request and its pong.

Dropping the tip whenever no connected peer has it was rejected: losing the best peer would then look like an invalidation. The rule is that one peer has left
a block for a chain without more work, which the fork choice never does.

## Syncing peers

Core's minimum chain work would need an update with each release, and says nothing about a node that is months behind. A tip that is over 24 hours old is Core's and btcd's own test.
It cannot apply to regtest, where the sign is a height in the handshake without any header. A regtest peer that is partly synced and answers is [detected by its fee filter](../bugs/readiness/partly-synced-regtest-peer.md).

## Testing the public networks without connecting to them

The node runs no scripts, so a private branch from signet's genesis block needs only proof of work: about 5 million hashes, or one second, for each block. The test has the nonces of 100 blocks, so that a coinbase
is mature, and mines the rest. A testnet4 block needs 2^32 hashes even at the lowest difficulty. Four were mined once; their timestamps are old, so that test also covers a stale peer.
