# `PinchainBlocksStalled` fired on healthy nodes

**Found by** an independent model tester (operations).

**How it showed.** With Prometheus's default scrape interval of 1 minute, the critical alert fired for all 4 validators of a healthy network, in 2 of 2 runs.

**Cause.** `changes` over 1 minute saw one sample, and so returned 0. No test had samples for this rule that were over 15 s apart. The other rules have ranges of at least 5 minutes.

**Fix.** The last two samples must also be equal.

**Cost.** None at 15 s. At 1 minute the alert needs two scrapes after the stall.

**Test.** "with one sample in a minute, only a node without new blocks fires" in `deploy/alerts_test.yml` fails without the fix.
