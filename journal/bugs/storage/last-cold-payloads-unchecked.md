# The last payloads of foreign cold files were executed unchecked

**Found by** a model, as the limit of [an earlier fix](foreign-cold-files-before-a-gap.md).

**Symptom.** A discarded history differed only in the last payloads of a node's cold files, and the peers had pruned the next block. The node stored those wrong blocks, and exited later.

**Cause.** An acknowledgement verifies the payloads up to the block that it names, but the node adopted the few above that too.

**Fix.** It adopts the verified payloads first. Then it executes each further one in memory, as it does a proposal, and adopts it only if f+1 validators sign the same block hash.

**Rejected.** Leaving those payloads out: they may be the last copy. The same check for files without acknowledgements: a validator signs 10 old blocks a second for one peer, so a day of blocks would take a day, during which the node takes no snapshot.

**Elsewhere.** The search for a fork already stops at a verified payload. Backfill checks every item of a cold file against its hash.

**Remaining.** Files that end below rules version 4 are still unchecked if the peers have pruned the next block. `TestColdPayloadsOfAnotherHistoryWithoutAcknowledgementsAreNotExecuted` is expected to fail.

**Cost.** One more certificate for each of those payloads, and up to 16 s for each if a peer claims history that it does not serve.

**Test.** `TestColdPayloadAboveTheLastAcknowledgementIsAdoptedOnlyIfItsBlockMatches` failed without the fix. It was not run on processes.
