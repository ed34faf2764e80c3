# A follower answered from blocks that a restore had discarded

**Found by** an independent model tester, who saw it once.

**Symptom.** After a restore of all validators, a follower that had kept its disk returned a discarded receipt, until the new chain passed its own.

**Cause.** A round compared only heights, and the restored validators' heights were lower. The follower also needs a new certificate every 5 s, which is why the bug was rare. A reply in a socket buffer, or a dishonest upstream, supplies one of the discarded blocks.

**Fix.** Each signed reply names its validator's last finalized payload. A follower voids a round if more than f replies name one that its chain lacks, or if all voted heights are below the block that it had at the start of the round. Neither can happen in one history with f liars.

| Rejected | Why |
|---|---|
| Only the rule on heights | An upstream can feed the discarded blocks at the pace of the new ones. |
| The relay drops replies with a wrong hash, and the follower requires all q to match | The relay would have to wait until it has finalized each named payload, which delays every read. |
| A number that counts restores | A validator with an empty disk does not know it, and the discarded blocks would still verify after a follower has adopted it. |

**Elsewhere.** A validator compares its blocks with live checkpoint votes, and gets no reply while it is in quarantine. So it skips the check.

**Remaining.** A follower whose discarded blocks end within the new chain's first notarized blocks can answer until honest validators have finalized one of those.

**Cost.** 38 bytes in each signed reply, which changes the peer protocol. A follower reads one header for each distinct reply, usually one or two recent ones. It refuses reads while more than f of the q replies are older than its retained blocks.

**Tests.** `TestFollowerDoesNotAnswerFromDiscardedBlocks` runs real processes, and got the discarded receipt without the fix. `TestFollowerAnswersOnlyFromTheHistoryOfTheValidators` has the cases.
A first version of the former only paused the follower, and passed without the fix.
