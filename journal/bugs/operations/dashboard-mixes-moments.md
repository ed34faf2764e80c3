# The dashboard mixed values of different moments, and showed unknown ones as 0

**Found by.** An independent model tester, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| Beside one paused validator, the healthy peers were listed as behind in 3 of 6 tries | The node read its own tip after it had waited a second for the silent peer | It reads its status first |
| After two deep reorgs, an orphaned anchor was drawn on another branch | The page took the first reorg after the anchored block, but a block can be anchored again after that reorg | An anchor reports the pin at its acceptance, which orders it among the reorgs. If that reorg is no longer listed, the anchor is not drawn. |
| A node that started without external peers showed a tip and a balance of 0 | The observer's tip is the external genesis block until a peer names a chain | The page and `pinchain status` show "unknown" |
| Nothing was highlighted when only the node's own observer was behind | Only a pin that trailed the tip was checked | The tip is highlighted if it trails the pin's lag |

An open lookup is now dimmed with the other values and survives a reload, and the latency table omits its bars on a narrow screen.

**Elsewhere.** The metric of the wallet's balance was already omitted while a node is syncing.

**Tests.** `TestBlocksDuringTheWaitForASilentPeerPutNoOtherPeerBehind`, `TestAnchorThatIsOrphanedRepeatedlyIsDrawnOnEachBranchThatHeldIt`, `TestStatusShowsNoGenesisValuesAfterARestart`, and the browser tests.
