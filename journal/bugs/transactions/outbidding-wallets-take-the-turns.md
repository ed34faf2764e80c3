# Wallets that outbid everyone also took a busy key's turns

**Found by** an independent model tester. After [the first fix](costly-wallets-starve-users.md), its script still failed one of two runs: a key that needs 40% of the capacity got under a tenth of that for 20 s.

**Cause.** The 64 wallets filled the tip list, and also competed for the turn list. There the key got no more than one of them, whose work decayed between its turns.

**Fix.** After its first turn of 10 ms, a sender whose tip is that of the best-paying third of the recent work follows all senders with a lower tip. If all tip alike, the order is as before.

**Result.** On four real validators, with work that takes no CPU time, a key that offered 50 calls a second got 4 to 7 beside the wallets before, and 47 to 53 now.
The tester's script passed twice on half of the cores that it asks for, where the key stayed under a tenth for 10 and 5 s. Its key follows the suggested tip and so outbids the wallets, and the cores were the limit. A third run there replaced two honest leaders, and one run of the old code replaced one.

**Failed.** Letting a sender's backlog count for up to twice its executed work changed nothing in 141 hard random seeds.

**Cost.** A busy sender with a high tip depends on the tip list while senders with lower tips fill the turn list. Wallets that tip no more than the key still share the turn list with it, and only the base fee stops those.

**Tests.** `TestWalletsThatWinTheTipListLeaveTheTurnsToABusyKey` and the simulated case "busy key beside costly wallets". `TestBusyKeyKeepsItsThroughputBesideCostlyWalletsWithItsTip` is an expected failure.
