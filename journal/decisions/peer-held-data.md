# Data that only peers hold

A node fetched old checkpoint certificates on demand and never stored the rest. After each of four validators had replaced its disk, none could prove a receipt that was over 1,024 blocks
older than the replacement: `the nearest certificate for block 14 is at height 1284`. Consensus finalizations had the same flaw. A snapshot skips them, and a follower could not replay without them.

## Certificates

| Option | Result |
|---|---|
| Backfill every certificate | One pairing (1.6 ms) a block is 23 minutes of CPU for each day of history. It cannot help a network that has already lost them. |
| Longer header chains in a proof | Unbounded proofs, and a change to a released format |
| Only sign again, on demand | Needs f+1 validators that hold the block, so one archive node among pruned ones would fail |
| **Store one for each 256 blocks; sign again if no peer has one** | Chosen. Copying keeps the invariant, and a proof has at most 512 headers. |

The first row is an estimate; only the last was built. A validator signs only at or below its certified height, so the vote says nothing new. Missing certificates count as missing blocks
in `pin_getStatus`, because operators read that figure before they replace the next disk.

## Finalizations

Backfilling them needs a second record of gaps, in the consensus store, and again restores nothing that is already lost. They turned out to be redundant: a checkpoint certificate names a block,
its header names the payload, and payloads form a hash chain. So a stalled replay skips up to 2,048 blocks ahead, and backfill fills the gap. Skipping to the tip would be simpler,
but execution would wait for the whole download, and one false timeout would move a long replay to the slower backfill rate.

The first version of `TestHistorySurvivesARollingReplacementOfAllDisks` passed without ever taking this path: on a short chain, consensus fetches every finalization before the snapshot is ready.
The test now deletes the upstreams' consensus stores, and requires the log line. The follower then made three skips to block 2,944 within 3 s of the 8 s timeout (4 validators, nearly empty blocks, a shared VM).

## Pruned history

A gap was always "syncing". Whether it is permanent depends on the request: a range needs its lowest missing height, and a search by hash may succeed with the highest. The error now carries that height,
and RPC compares it with the first retained one. The code is 4444, which go-ethereum uses for pruned history.

## Hostile replies

A fetched block was decoded before its hashes were checked, and a log of 24 bytes decodes to many times that. Header, transactions and receipts are now hashed from their encodings, with the Bloom
filter computed in place, after a size check against the verified header's gas. Each validator's checkpoint votes, probes and requests for signatures have a rate limit, and only followers may hold the long poll.
