# Wallets that outbid everyone also took a busy key's turns

**Found by** an independent model tester. After [the first fix](costly-wallets-starve-users.md), its script still failed one of two runs: a key that needs 40% of the capacity got under a tenth of that for 20 s.

**Cause.** The 64 wallets filled the tip list, and also competed for the turn list. There the key got no more than one of them, whose work decayed between its turns.

**Fix.** A sender whose tip is that of the best-paying third of the recent work follows all others in the turn list, if its next transaction takes a whole turn of 10 ms or more.

**A bug of the first version.** Every sender with such a tip yielded after its first turn. An independent model tester showed that a light key then waited longer at the bots' tip than at half of it, because bots with low tips took all turns (`TestLightKeyKeepsItsTurnsAtTheTipOfTheBots`). Requiring a block interval of waiting work instead undid the fix on real processes, where a call of the highest gas limit is estimated at about 50 ms. Beside hanging leaders and bots, 5 of 12 simulated seeds now fail, against 4 with the first version and 3 before the simulator had the queue before sender recovery. Also making senders yield for their backlog, their recent work or a strictly higher tip saved none.

**Result.** On four real validators, with work that takes no CPU time, a key that offered 50 calls a second got 4 to 7 beside the wallets before, and 47 to 53 now.
The tester's script passed twice on half of the cores that it asks for, where the key stayed under a tenth for 10 and 5 s. Its key follows the suggested tip and so outbids the wallets, and the cores were the limit. A third run there replaced two honest leaders, and one run of the old code replaced one.

**Failed.** Letting a sender's backlog count for up to twice its executed work changed nothing in 141 hard random seeds.

**Cost.** Such a sender depends on the tip list while others fill the turn list, so at exactly the bots' tip it can wait longer than below it. Wallets that send smaller transactions still share the turn list with it, and only the base fee stops those.

**Tests.** `TestWalletsThatWinTheTipListLeaveTheTurnsToABusyKey` and the simulated case "busy key beside costly wallets". `TestBusyKeyKeepsItsThroughputBesideWalletsWithSmallTransactions` is an expected failure.
