# Pin and anchor duties

## Problem

With rotation, a leader that repeated its parent's pin or claimed no anchor cost one block. A stable leader costs five minutes, and it need not lie: an honest one
proposed only pins of its own branch, and scanned only that branch for anchors. Seed 282 of the simulator found the stalled pin.

Two needs conflict. With 49 liars, 100 of the 101 honest validators must complain, including those on a minority branch. And 49 validators that attest or announce
to everyone but an honest leader must not cause those complaints.

## Design

A duty exists only while the voter holds a whole proof, and has sent it to the leader. For a minority voter to hold one, an attestation message carries its headers
(328 bytes for one new block), and the anchor tracker also scans the pinned chain.

Simulated pin delay, from a block's arrival at all observers to its finalized pin on the last validator. 10 validators in three regions, 30 samples, median / maximum:

| | Both mechanisms | No headers in attestations | No reports |
|---|---|---|---|
| Honest leader on the minority branch | 300 / 300 ms | 400 / 400 ms | 300 / 300 ms |
| The same, and f validators hide their attestations from it | 400 / 400 ms | 400 / 400 ms | 5.6 / 5.9 s |
| The leader freezes the pin during a 70/30 split | Replaced | Not replaced within 60 s | Replaced |

With 150 simulated validators, 49 of them lying (`go test ./test/consensus -v -run MeasurePinDelay -measure`, one seed, 15 samples):

| | Median | Maximum | Leader changes |
|---|---|---|---|
| Healthy | 200 ms | 280 ms | 0 |
| 100 blocks at once | 800 ms | 880 ms | 0 |
| Leader among the 45 of a 105/45 split | 300 ms | 300 ms | 0 |
| The same with hidden attestations and false reports | 400 ms | 400 ms | 0 |
| Frozen pin | 300 ms | 1.27 s | 1 |
| Frozen pin in the split | 300 ms | 1.39 s | 1 |
| Three such leaders in a row (`lyingLeaderCount: 3`) | 300 ms | 3.07 s | 3 |

## Options that lost, by reasoning

- **Complain on a certificate alone.** A minority voter cannot then give the leader a proof. Complaints last for the term, so two splits could collect a quorum of them.
- **Count a claim as served once it is finalized.** A voter cannot judge a claim that its tracker lacks, so either junk claims excuse a liar or true ones blame an honest leader.
  Only execution decides. So a wait runs up to the arrival of the last executed proposal, which also removes the voter's own lag, and costs about one finalization in detection.
- **Propose a claim that f+1 validators report, without checking it.** Liars can announce a different anchor to each voter.

## Wrong guesses

- The leader first took the certified pin with the most work on any branch. That pins a branch that everyone has just left. Its own branch now comes first.
- The first split test passed without the headers too: the liar was replaced while the pin was still on the common chain, `pin_lag` blocks below the fork.
- Adding a lie changed what each random seed draws, and one planted bug was no longer caught. Only 1 seed in 392 caught it. A directed run does with 10 seeds of 10.

## What remains

- A leader can keep its term while it delays every pin by just under 800 ms, or longer while the deadlines are doubled.
- A leader checks a reported anchor against its executed pin. If it has not seen the anchor, and executes the anchor's block over 650 ms after a quorum reported it, it is replaced.
