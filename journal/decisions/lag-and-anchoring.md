# Pin lag, confirmation depth and anchoring

## Problem

A finalized local block should be superfinal within 13 external blocks at p99, also with a third of the validators faulty, at the cost of about
one external transaction for each block. Superfinality counts confirmations from the pin, and the pin trails the external tip.

## Why the floor is 9

Take a block that is finalized when the tip is at height T. Its anchor is mined at T+1 at the earliest. Six confirmations need a pin at T+6, and
with a lag of 3 that needs a tip at T+9. Three things come on top:

| Cause | Cost in external blocks |
|---|---|
| An anchor is published when a block arrives, so a local block waits for the next arrival. | 1, almost always |
| The next block is mined before the anchor reaches the miner. | 1, for about 7% of anchors |
| Attesting, ordering and executing the pin take about 0.6 s, during which Poisson blocks keep coming. | at least 1 with probability 26%, at least 2 with 4% |

So the median is 10, and p99 is on the boundary between 12 and 13. There is no room for a claim that comes late, which is why the tracker verifies
an anchor when it is mined, 8 blocks early, and the leader claims it in the payload that moves the pin.

## Which reorg does what

| Blocks removed from the tip | Pin | State | Publishers |
|---|---|---|---|
| 1 to 3 | unchanged | nothing | replace the orphaned anchors |
| 4 to 8 | switches branch | a reorg event; no accepted anchor is that close to the tip | the same |
| d >= 9 | switches branch, `deep` | the anchors of d-8 blocks are orphaned; `anchored_height` falls, `superfinal_height` stays | the same; `anchored_height` recovers 9 blocks after the reorg |

A reorg that the pin never sees still removes anchors, and the local blocks that they covered start their 9 blocks again unless the new branch
has anchors too. The figures below have no reorgs.

## Method

`TestLatencyStudy` in `internal/node/anchor/anchoring` runs the production driver, tracker, publisher, wallet file and rule, with real signatures, under
a fake clock. It ran on a shared 32-core VM, which does not affect the results. The delays are assumptions, not measurements:

- External blocks are Poisson with a 2 s mean. A block becomes a validator's tip after 50-200 ms, and moves the pin after 300 ms.
- Local blocks come every 200 ms whatever the faults, and are executed and certified one block later.
- An announcement takes 5-80 ms and a transaction 20 ms. Miners include every anchor and follow BIP 125.

The faulty third has adjacent indexes. *Crashed* validators are disconnected, *paused* ones stay connected, and *lying* ones announce anchors that they
never send and claim nothing. Rows with 16 validators have 3 seeds of 400 blocks, and rows with 150 have 2. A p99 rests on about ten external blocks,
so 12 against 13 is noise; the share of blocks with an anchor is steadier.

## Options

Each row changes one thing. A cell is p99 in external blocks, then the share of blocks with an anchor. Costs are those of the healthy run.

| Option | Healthy | Crashed | Paused | Lying | Anchors per block | Satoshis per block |
|---|---|---|---|---|---|---|
| **Chosen**, 16 validators | 12, 93% | 13, 93% | 12, 89% | 13, 75% | 1.05 | 466 |
| **Chosen**, 150 validators | 13, 94% | 13, 94% | 13, 90% | 13, 71% | 1.05 | 500 |
| Watch the block 3 below the tip, as the pin does | 13, 69% | 13, 67% | 14, 64% | 14, 54% | 1.01 | 22,383 |
| No announcements | 12, 94% | 12, 94% | 12, 91% | 12, 91% | 7.20 | 3,308 |
| No timed backups; skip only disconnected validators | 12, 93% | 12, 93% | 13, 66% | 13, 75% | 1.03 | 456 |
| Backup delay 1 s instead of 250 ms | 12, 93% | 12, 94% | 13, 80% | 13, 75% | 1.04 | 458 |
| Backup delay 50 ms | 12, 94% | 12, 93% | 12, 92% | 13, 80% | 1.62 | 732 |
| No extra publishers after a miss, 150 validators (a patched constant) | | | | 14, 64% | | |
| An anchor every 2 blocks | 13, 50% | 13, 50% | 13, 50% | 15, 41% | 0.50 | 222 |
| An anchor every 4 blocks | 15, 25% | 15, 25% | 15, 25% | 18, 20% | 0.25 | 110 |

## Findings

- **The publisher must watch the tip.** Under the pin its anchor is invisible for 3 blocks after it is mined, which looks like an eviction. We expected
  duplicate anchors. Replacements share an input, so the damage is different: turns are spent on replacing transactions that are already mined, a
  quarter of the blocks lose their anchor, and the fee ratchets up 48-fold. A longer replacement timeout would avoid the ratchet, but would delay the
  reaction to every real eviction; we did not run it.
- **Announcements make backups cheap.** Without them every backup whose delay expires before the next block publishes: 7 times the cost. Their price is
  that a liar can cancel an interval's anchor.
- **Extra publishers bound that lie.** One more announcement is required for each of the last two intervals without a fresh anchor. At 150 validators this
  took p99 from 14 to 13 and the maximum from 16 to 15. It costs 6% more anchors when healthy (1.05 against 0.99 at 16 validators, in an earlier run),
  where it did not change p99 with liars. We did not build a reputation for each announcer: a liar could keep it by mining stale certificates.
- **Skipping disconnected validators handles crashes by itself.** Timed backups matter only for validators that are connected and silent. 250 ms is just above
  the model's arrival spread plus link delay; at 50 ms backups race the first publisher.
- An anchor counts as fresh if it is at most 1 local block behind the validator's own checkpoint. A tolerance of 0 cost 1.24 anchors per block. With 2, a
  run of 100 blocks with 2 liars among 7 reached a p99 of 14, so we chose 1, which costs the same. The longer runs cannot tell 1 from 2, so that miss
  may have been noise, and short runs with liars can exceed 13.
- **Junk.** Scanning a block of 4,000 tagged outputs with well-formed wrong signatures takes 26-28 ms (`BenchmarkScanJunkBlock`, 4 validators), because
  unannounced outputs share 16 pairings; consensus never waits for it. The junk test found a bug: a publisher announced its anchor to everyone but its own
  tracker, so junk displaced it there.
- **The wallet has no undo data.** It remembers outpoints and asks the output index at the tip for their status. Reorgs of funding and change, old files and
  pruned bodies then take one code path.

## The circular trust

The quorum attests the pin, and the pin judges the quorum's anchors. While fewer than a third are faulty, that is sound: a pin certificate includes honest
validators that saw the chain through their own peers. But anchors matter most when the assumption fails, for example when old keys leak. A quorum of
such keys can sign a second history that pins a private external branch, or that never claims the real anchors, and its state will call it superfinal.

No rule inside the chain can fix that, so `superfinal_height` is a convenience for those who already trust the quorum. The protection is in the external chain:
each anchor carries its whole certificate, so anyone with the genesis file and their own external connection can tell it from junk, and take the
earliest deep one among conflicting anchors. That is why an anchor has up to 116 bytes at 150 validators and not 80. A running chain that meets a conflicting anchor
records it and continues, because halting would let leaked keys stop the network.
