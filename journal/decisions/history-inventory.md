# Nodes report their history, and only an operator gives some up

## The problem

A node that lacked some history tried to decide whether anyone still had it. It polled its peers, remembered their `retained_blocks` and their last reports in two files, matched former keys to
addresses, and counted 40 failed requests for a branch in a third file. About 15 entries in [bugs/history](../bugs/history/) each correct one of those guesses. They stayed wrong in both directions:

| Direction | How we knew |
|---|---|
| Too early | With the only holder of an orphaned branch stopped, `network check` succeeded after 40 failed requests, and `sign` removed that validator. `pinchain replay` then failed on a remaining one: `the node does not hold external block 279`. |
| Never | After a holder was destroyed, or changed its key and address at once, the others stayed `backfilling`, and no change passed. |

No rule can be right: a destroyed node and a stopped one both send nothing. An earlier entry proved that, and concluded that the bug could not be fixed. The right conclusion is to ask the operator.

## The rule

- A node reports what it holds, misses, has given up and prunes, for five kinds of history (package `inventory`). It uses only its own disks and configuration.
- It requests what it lacks without end. The pause doubles up to 20 s, not 5 minutes: an attempt asks 8 peers, so one holder among 150 takes 19 attempts.
- `pinchain recover give-up-history` ends the wait. It deletes nothing and does not stop the requests, so a mistaken use heals when a holder returns.
- A change needs a quorum of the new set that misses nothing. It may reduce the copies of an item only while f+1 remain. A stopped departing validator counts as a copy of everything. `--give-up` exempts ranges.

| Option | Result |
|---|---|
| Put the given-up ranges in the signed change | One act for the whole network and no file. But it needs a rules version, breaks the clients' decoding of epoch ends, and a single unpruned node among pruning ones would need a quorum to stop waiting. Not built. |
| Let a node's given-up ranges also excuse a removal | One command fewer. But one liar could report everything as given up, and an old decision would silently cover a validator that has since been restored. Rejected. |
| Count blocks that the node once pruned as given up | It would spare the command after `retained_blocks` is set to 0. But the node would be `current` while it refills, and the operator would destroy the source. Rejected. |
| One holder in the new set suffices | Built first. A model's review noted that the holder may be a liar. |
| Always f+1 holders | A network with one unpruned validator could never replace it. |
| **f+1 holders, or no fewer copies than before** | Chosen. |

Two details came from pruning. Validators with one setting prune a block at different moments, so the check ignores what a holder with at least the same retention has pruned.
And no fixed range names what grows with each block, so `--give-up` takes the word `pruned`.

Peers still exchange their gaps, to select a route and the next request. Nothing is remembered from those replies, and none decides a loss.

`statesync` lost 972 lines and gained 430, which include the two additions below. `inventory` has 266. The files `retention.json`, `lost-blocks.json` and `lost-branches.json` are no longer read.

## Losing less

| Loss | Fix | Cost |
|---|---|---|
| Nothing read a cold file, so a damaged record was found only after the other copies were gone. | A background pass reads every record, and backfill replaces damaged ones. The position is in the database, so restarts cannot starve the end. | 8 MiB/s from the cold disk, with a pause of a minute between passes. A pass over 1 TiB takes 36 hours. |
| A reorg that forked over `spent_window` blocks below the genesis pin orphaned bodies that every node had deleted. | An unpruned node keeps the pinned chain from height 1. Any shorter window has a deeper fork. A saved index of the genesis pin would be smaller, but a replay could not verify it from the genesis file. | The external chain without witnesses, once: by calculation at most 1 MB a block, so up to 900 GB for a genesis pin at height 900,000. The local history grows by as much in 6 days at the mission load. An upgraded node downloads those bodies again. |
| Before rules version 3, pruned validators knew no hash for an old block, and could not replace its lost certificate. | A signer downloads the holder's headers from the nearest hash in its own state, and checks each parent hash. It caches one hash for each 256 blocks, so retries continue. | One download at a time on each signer, within the holder's upload limit. |

The last fix needs every header between the block and a recorded descendant on some node. If one is on none, no hash links the block to anything that a validator knows,
and a signature would repeat one peer's claim.

## The cost of the rule

- A real loss needs a person: each node that retains the range stays `backfilling`, and answers -32002 for it, until its operator runs the command. `PinchainHistoryMissing` fires after an hour. Blocks and all other answers continue.
- So does an unpruned node in a network that has pruned, and a node whose earlier release had inferred a loss.
- With at most f unpruned validators, removing a stopped one needs `--give-up pruned`, even if it pruned.
- A given-up range that returns and is lost again is not reported as missing again. It stays in the list `givenUp`.

## Where else we looked

| Place | Result |
|---|---|
| The observer stopped counting pinned bodies after 40 failed fetches. | The same guess. Deleted. |
| It also ended an orphaned branch at a body that only archive nodes kept, and called it complete. | Deleted. |
| The payload log stored an inferred prune limit. | Deleted. |
| A snapshot skips blocks after 2 minutes without progress, or if no connected peer has a payload. | Kept. It deletes nothing, and the skipped range is reported as missing. |
| Quarantined derived data is deleted once the stage is `current`. | It also requires that no retained block is in a gap, so giving up does not trigger it. |
| Orphaned bodies | Already reread in the background. |
| Pinned bodies are not reread. | Left: they are on the best external chain, and reading them would evict the index from the page cache. Damage in one that a reorg later orphans is found then. |
| Records in Pebble | Not reread, apart from compactions. The cold directory is for the old ones. |

## Tests

On real processes, each of these failed on the previous release. The first needed the old commands, and failed in `replay` after `sign` had succeeded.

- `TestStoppedValidatorWithTheOnlyCopyOfABranchIsNotRemovedSilently`
- `TestDamagedColdRecordThatNoClientReadsIsRepairedWhileACopyExists`
- `TestReplayNeedsNoArchiveAfterAReorgFarBelowTheGenesisPin`
- `TestPrunedValidatorsProveAReceiptOfAnEarlierRulesVersionAgain`, which waits for over 8,191 blocks and so runs only with `PINCHAIN_LONG_TESTS=1`. Two package tests cover its parts in every run.

`TestOperatorGivesUpTheHistoryOfADestroyedValidator` and `TestNodeWithPrunedExternalPeersIsReadyForAChangeOnceItsOldBodiesAreGivenUp` use the new command.

Two of the testers' scripts expect a step that is now refused, and passed with one added step each. `unpruned-backfills-forever` runs the command. `history-lost-after-turnover` repeats `check` until it succeeds.
