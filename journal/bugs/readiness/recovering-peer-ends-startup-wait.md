# An external peer that was catching up ended the wait of a starting node

**Found by** an independent model tester (node fixes), in [the rounds of the initial download](../anchors/recent-end-anchor-not-awaited.md).

**Symptom.** A validator and its only external peer missed 300 blocks and returned beside retired keys. The peer caught up at 60 blocks a second and served 10. The node answered from the retired history for 13 s.

**Cause.** The download ended once a round left over half of its backlog, which was taken for delayed bodies of a growing chain. That also held for a backlog that rose from 40 to 250 blocks, or that fell slowly.

**Fix.** Rounds continue while the backlog rises, and while it falls. The download ends if the backlog is zero or constant, or after its second peak, which jitter or bursts soon produce. A peer that catches up produces one peak.

| Rejected | Why |
|---|---|
| End after two rounds that do not halve | A longer catch-up raises the backlog in any number of rounds. |
| End only without a backlog | Bodies with a constant delay of 9 blocks would keep the node from ever answering. |

**Open.** A peer that is not known to be syncing still ends the wait if it catches up no faster than the node downloads, or in several bursts. Its messages then equal those of a current peer on a fast chain, except for timestamps, which miners choose. ~~`TestStartingNodeWaitsForAPeerThatCatchesUpAtTheDownloadRate`~~ is an expected failure.

**Cost.** With bodies that are always 9 or more blocks late, a start takes a few more rounds. A starting node does not answer while the chain steadily grows faster than it downloads.

**Test.** ~~`TestStartingNodeWaitsForAPeerThatIsCatchingUp`~~, which failed without the fix, and ~~`TestStartingNodeAnswersWithAConstantOrOscillatingBacklog`~~.

**Later.** [A rule without timeouts](../../decisions/ended-epochs.md) replaced this mechanism and its tests, and closed what it left open.

**Current tests.** `TestStartingNodeWaitsForAPeerThatCatchesUpAtAnyRate`.
