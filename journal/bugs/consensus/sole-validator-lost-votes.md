# A sole validator hung without its consensus store, and forked with an empty disk

**Found by** an independent model tester (startup) for the first row, and a model developer for the second.

| Symptom | Cause | Fix |
|---|---|---|
| With a missing consensus store, the node logged one warning and waited. | It expected the certificates from peers, and has none. | The only validator has voted for every finalized block, and its log keeps the last such vote. If the log lacks it, the node exits and names the store. That also covers an old store. |
| With empty directories, it ordered a second history from block 1. | Nothing outside those directories recorded that the chain had started. | After the first block of an epoch, it creates an empty file in `key.json.epochs/`, named by the genesis hash and the epoch. With that file, the same check requires a vote for the epoch's first block or a later one. |

The check follows the wait for the ends of later epochs, so a restored validator of a network that has grown still joins it.

**Rejected.** Requiring the [record of an unused key](late-first-start-halts.md) would refuse the first start of a key from `171c36d`, or of one that was copied to its server.
A marker that precedes the first vote would refuse a node that crashed between the two.

**What cannot be fixed.** If the marker is lost with the data, or could not be written, the node has exactly the files of a first start, and no peer. It then begins a second history.
`TestSoleValidatorWithOnlyItsKeyStartsNoSecondHistory` is an expected failure. Anchors could reveal the first history later, but none need exist yet.

**Cost.** One empty file for each epoch with a single validator. To discard such a chain and keep its genesis file, the operator must delete that file too.

**Tests.** `TestSoleValidatorWithAnEmptyDiskStartsNoSecondHistory` and `TestSoleValidatorResumesOnlyWithItsLastVotes` failed without the fix.

**Later.** The [continuity record](../../decisions/continuity-record.md) replaced the marker, and a sole validator with only its key now waits for its operator.
