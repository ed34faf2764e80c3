# Two future timestamps kept an ended epoch alive

Found by an independent model reviewer, by reading.

**Symptom.** An external peer that had stopped at two blocks dated 2 hours ahead seemed current for that much longer, so a returning node could answer from an ended epoch.

**Cause.** The age of the tip came from its last two timestamps.

**Options.** The shares are of starts on Bitcoin that must wait for a block, from 300,000 random samples of exponential intervals, with a period of 90 minutes.

| Rule | Starts that wait | Blocks dated ahead that defeat it |
|---|---|---|
| The earliest of 2 timestamps | 0.11% | 2 |
| The earliest of 6 | 11.5% | 6 |
| The earliest of 6, where the third to sixth get one block interval for each later block (chosen) | 0.76% | 6 |
| Distrust a timestamp that was ahead of the clock when first seen | | 2, if the node starts after that time has come |
| Distrust one that a later header undercuts | | 2, because the stopped peer has no later header |

**Fix.** The third rule. Two to five such blocks date the tip at most 20 to 50 minutes after the block before them, which is on average its true time.

**Left open,** and [fixed later](six-future-timestamps.md). Six in a row. Their headers are also those of a current chain that has resumed after a pause, so any rule that accepts such a chain after n blocks accepts n blocks dated ahead.

**Elsewhere.** The node compares one other header timestamp with a clock, to recognize a peer that is still syncing. That limit is a day, to which 2 hours add little.

**Cost.** After the external chain has paused for more than the period, a starting node waits for up to six blocks instead of two.

**Tests.** ~~`TestFiveFutureTimestampsDoNotMakeAnOldTipRecent`~~. ~~`TestSixFutureTimestampsDoNotMakeAnOldTipRecent`~~ is expected to fail.
`TestNetworkOnSignetBecomesSuperfinal` mined two recent blocks on a chain from 2020 before its start, and now mines six.

**Current tests.** `TestSeventeenFutureTimestampsDoNotMakeAnOldTipRecent`. `TestEighteenFutureTimestampsDoNotMakeAnOldTipRecent` is expected to fail.
