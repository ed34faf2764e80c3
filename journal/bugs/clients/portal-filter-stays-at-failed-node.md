# A filter behind the portal delivered nothing for as long as its node was cut off or hung

**Found by** an independent model tester.

**How it showed.** Stock viem got no log for over 100 s, while the portal served everything else from a healthy node.

**Cause.** A filter stays at its node until that has failed for a minute. The reply "node is syncing" restarted that minute. At a hung node each poll waited 10 s before its `filter not found`, and viem had given up by then.

**Fix.** Such a reply counts as a failure. After the minute, a poll waits only 3 s.

**What remains.** viem then installs a new filter, which skips the logs of the outage. It reports an error.

**Test.** `TestPollLearnsOfALongOutageBeforeAStockClientTimesOut` fails without the fix.
