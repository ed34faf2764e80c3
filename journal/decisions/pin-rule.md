# The pin rule

## Problem

Every validator follows the external chain by itself, so at any moment their tips differ: by delivery delay, by natural forks, and for minutes
during a split. A block must still name one header from which all of them answer, and blocks must keep coming while they disagree.

## Options

Only the last was built. The others were rejected by counterexample, not by measurement.

| Option | Why not |
|---|---|
| The leader picks a header; a voter accepts it if it is on the voter's best chain. | Validity then depends on the voter's tip. In a 75/75 split every proposal that moves the pin fails and costs a timeout, and the leader cannot know that in advance. A node that replays the chain later cannot repeat the check at all. |
| Votes carry each validator's tip; the next leader derives the pin from them. | Votes with different content do not aggregate into one pairing check, and the rule would be tied to one consensus engine. |
| Attest only the lagged tip. | Validators whose tips differ by one block sign different headers. With Poisson blocks that is common, and quorums would form only in quiet intervals. |
| f+1 attestations suffice. | That proves one honest holder of the bodies. If it crashes, a finalized block can never be executed. A minority of 50 could also move the pin to its own branch. |
| **Attest every successor before the proposal; a pin needs q attestations.** | Chosen. Disagreement means that no certificate forms, and the leader repeats the parent's pin at no cost. |

## Details that the first sketch got wrong or left open

- **"Never backward" needs both height and work.** With work alone, a shorter and heavier branch lowers the pin, so confirmations fall and outputs
  that had left the spent window return. With height alone, a lighter branch could win. The price is that the pin waits on a shorter, heavier branch
  (`TestPinWaitsForTheHeightOfAShorterHeavierBranch`).
- **Certificates must expire.** Liars can keep a certificate for a branch that later loses, and use it when the pin happens to be lower. Attestations
  therefore cover the reorg count and a 10-second slot, which bounds the lifetime to 20 s of block time (`TestWithheldCertificateExpires`).
- **The proof must start exactly at the fork point.** Execution takes the reorg depth from the number of headers, so that it needs no header tree. A
  leader who prepends shared ancestors would pass linkage and work checks, yet record a shallow reorg as `deep` and orphan good anchors. Voters reject a
  proof whose first header is on the old pin's chain ("overstated depth" in `TestVerifyRejectsForgedPins`).
- **A leader proposes only on its own best chain.** It needs the 3 lag headers, and an attestation does not carry them. Sending them along would add 320
  bytes to a 150-byte vote and let liars fill the header tree. So a leader on the minority side of a split repeats the pin, and the next majority leader
  moves it (`TestSplitStallsThePinUnlessOneSideIsAQuorum`). An honest leader also never pins a branch that it knows has lost.
- **Votes are bounded by sender, not by age.** Dropping attestations from a "future" slot would lose the votes of peers that finalized a block a few
  milliseconds earlier. The pool keeps each validator's latest 256 votes whatever they say, so a liar evicts only its own.

## Cost

`go test ./internal/node/pin -run '^$' -bench Verify -count 3`, 150 validators, on a shared 32-core VM:

| Pin move | Proof | A voter's check |
|---|---|---|
| One block forward | 410 bytes | 1.7-1.8 ms |
| After an 8-block reorg | 820 bytes | 1.7-1.8 ms |
| After a 1,000-block reorg | 82 KB | 2.9-3.1 ms |

The pairing dominates. Attestations are not verified on arrival: the link authenticates the sender, and only the leader checked one aggregate (with [duties](pin-and-anchor-duties.md), every validator does). A failed
aggregate is bisected, and the forger's later votes are checked singly until a [probation](simplex.md#a-suspicion-that-never-ended) ends.
