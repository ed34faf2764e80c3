# Lying validators, and what they broke

## Problem

Fault scenarios need validators that lie in many ways, with no lie in the node binary and no second copy of the node.

## Design

| Option | Outcome |
|---|---|
| A proxy between validators | Not built. Links are mutually authenticated, so it would repeat the mesh, and it could not build payloads. |
| Hooks in the node's wiring | Chosen. Four hooks carry every lie: the mesh's channels and services, the engine constructor, the anchor publisher's input, and one extra service. |

A wrong first plan gave each twin half of the mesh's peers. A Simplex validator polls a quorum before it votes, so neither twin would ever have voted.
The twins now share one set of links: both receive everything, and each half of the peers hears a different twin 100 ms earlier.

Lies mask each other. A rejected pin hides junk in the same payload, and Simplex then skips that leader for 2,048 views. So a proposal carries either one lie
that can make it fail or all lies that leave it valid, and the valid ones come first.

## A slow liar stalled the minority of a split

A validator on the minority side of an external split fetches each pinned body from other validators. It asked one random validator and waited up to 5 s, so a liar
that replied after 4.5 s stalled execution each time it was drawn.

`internal/node/peerfetch` now asks one more validator every 300 ms, takes the first reply that verifies, and asks those with unanswered requests last. Certificate fetches use it too.

4 validators on a shared 32-core VM, CometBFT, 2-second external blocks, no load, one run of 50 s each. The lag is the minority validator's finalized height minus its
certified height, sampled every 100 ms.

| Fetch | Lag p90, blocks | Lag maximum | Requests that the liar received |
|---|---|---|---|
| One random validator | 16 | 22 | 4 |
| Hedged and ranked | 0 | 1 | 1 |

Hedging and ranking were measured only together.

## Junk within the limits

One leader of 4 filled each of its payloads with 16,384 random signatures, the genesis limit. In the same setup without a split, 50 s gave 186 blocks, where the runs
above gave 247, and the lag reached 4 blocks. At 69 µs for each sender recovery such a payload costs up to 1.1 s of CPU time, and the liar pays no gas.
`limits.transaction_count` is the only bound on that cost.

## A restart cost a Simplex leader its turns

The first run on Simplex gave no evidence for any lie in a proposal. Replacing the honest process made one of its views time out, and the others then skipped it for
2,048 views, as they would any restarted validator. A return from silence now clears a first failure, once in 7 minutes.

That limit was too tight for a validator that is late at a common start and is then restarted: on 2 cores, 2 of 15 liars never led. It now allows three in a row. An outage counts
as one failure, and old votes that a restarted validator resends before it can lead no longer end its silence. Which of the three mattered was not isolated.

On 4 validators, each invalid, equivocating, late or withheld proposal and each set of bad shards was told exactly once before the leader was skipped.

## 49 liars told no invalid proposal

In `failover.toml` on 150 machines the liars led 23 blocks, all junk or censored. The first guess was that the restart had excluded them. But a liar leads at most once in 30 s,
and its first three payloads are the valid ones. A separate fault now has only lies that spoil a proposal, and requires evidence of each. The counts of `bad_shards` and
`withheld_shards` included relayed shards, and so proved no proposal; they now count proposals only.
