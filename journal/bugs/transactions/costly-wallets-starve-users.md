# 64 wallets with costly transactions starved the other users

**Found by** a run on 150 machines, where the users' p99 was 114 s. A model's review found the first cause in the simulator, and an independent model tester the second.

| Cause | Fix |
|---|---|
| An entry node spent its forwarding limit in execution time. One hostile transaction takes 224 ms, more than the whole limit, so the node held back everything else. The limits on resent batches and on late batches did the same. | A transaction uses at most 1 ms of these limits, and of a witness's relays, for each started KiB. That left large, costly transactions as a trigger, so none counts as more than half of an entry node's limit. |
| A sender's backlog counted as up to 200 ms in the turn list. A busy key then followed every wallet that had only a few costly transactions. | A backlog counts as at most one turn of 10 ms. That still puts a sender without one first. |

Counting only the size would be simpler. It was not built, because the simulator lets one transaction stand for eight in its work but not in its encoding, so no test could have checked the limits.

| | Before | After |
|---|---|---|
| Simulated, 10 validators at 3,000 tx/s, three seeds: failed transactions in 11 s | 7,304 to 11,080 | 0, with a p99 of 1.1 to 1.4 s |
| Four real validators, a key that offers 40% of the capacity: longest time under a tenth of its receipts | 45 s | 5 s |

**What remains.** The wallets keep blocks full for as long as their admitted work lasts, and pay for it. The turn list then gives a busy key what it gives one wallet: that key got 19 to 99 receipts a second of 200 in the last 45 s.

**Cost.** The leader may pool more costly transactions than it can execute soon. Light senders also lose a little of their lead over bots.
Of 333 random seeds, 13 violated a property before all fixes of the pool, and 18 after. Three of the five (7, 48 and 195) pass with the old weight of a backlog, and miss their bounds by 2 to 4 points. Seeds 86 and 314 fail either way.
Weights of 30 to 100 ms saved one or two of the three. A weight of 100 ms that also counts the next transaction saved all three. Each such weight would let wallets with cheaper transactions starve a busy key again, so the smallest stays.

**Tests.** The simulated case "many costly wallets outbid everyone", `TestCostlySubmissionsDoNotUseUpTheForwardingLimit` and `TestBusyKeyKeepsItsTurnsBesideWalletsWithFewCostlyTransactions`.

The pool's rebuild had dropped the tests of a costly burst. They are back as "costly wallets at the users' tip" and "one costly wallet at ten times the tip", with their bound of 1 s and no failure.
Their second bound, 500 ms from 2 s after the burst on, is not met: the simulator gives 714 and 932 ms.
