# Six future timestamps kept an ended epoch alive

Found by a model, as the limit of [an earlier fix](future-timestamps-prolong-ended-epoch.md).

**Symptom.** External peers that had stopped at six blocks dated 2 hours ahead seemed current for about that much longer.

**Cause.** The node judged a peer by headers alone. Those of a stopped peer equal those of a chain that has resumed after a pause, so reading more timestamps would have prolonged the wait after each pause.

**Fix.** The two differ in one thing: only a current peer announces another block. So the node now needs either 18 recent timestamps, or six and a new best block from a peer that was already connected and synced.
Six blocks dated ahead raise the median time, which forces about 12 more ahead, and 18 covers those.

The figures are from 100,000 random samples of exponential intervals, with a period of 90 minutes. The excess is the mean time beyond that period for which a stopped peer is accepted, from 20,000 samples.

| Timestamps without a new block | Starts that wait for a block | Excess with 6 blocks dated ahead | With 17 |
|---|---|---|---|
| 6, as before | 0.7% | 104 min | 104 min |
| 12 | 3.1% | | |
| **18** | 6.2% | 4 min | 17 min |
| 48 | 21.9% | | |

**Still open.** 18 such blocks in a row, or a peer that is still delivering them. No rule on timestamps covers every number. Always waiting for a new block would, for stopped peers, but adds 10 minutes on average to each start with a new disk.

**Cost.** The share of starts in the table. It excludes a restart on the same disk within the period. After a pause of the external chain, a node that starts may wait for one more block.

**Tests.** `TestSeventeenFutureTimestampsDoNotMakeAnOldTipRecent` and `TestSixRecentTimestampsSufficeOnceThePeerAnnouncesANewBlock`. `TestEighteenFutureTimestampsDoNotMakeAnOldTipRecent` is expected to fail.
`TestNetworkOnSignetBecomesSuperfinal` has both on a real node: six recent blocks and an announcement, and later a start at over 18 without one.
A real node on `regtest`, behind a mock peer that had stopped at six blocks dated an hour ahead, answered within 3 s without the fix. With it, the node refused for the 20 s of the test, and answered after a seventh block.
