# One lying node set the fee rate of the feeds, or stopped their prices

**Found by.** An independent model tester (clients).

**Symptom.** The first of four nodes reported the bounds 200..200, and all feeds signed a fee rate of 200: a release of 100,000 satoshis paid 53,360. With a timestamp an hour ahead it made every source look stale, and loans continued at the price from before a crash.

**Cause.** The feed took each value from the node that had answered last.

**Fix.** The bounds come from a verified read, and the feed remembers its own last fee report, so a node can only cause a report. The chain's time, the contract's price and its dispute are medians of all nodes.

A snapshot of agreeing nodes was rejected: with one of two nodes down, the feed would stop.

**Elsewhere.** The liquidator also stayed with one node, which could hide a crash for ever. It now changes its node after each sweep. A second tester then kept a sweep from ending, with invented pages or heights. So a receipt must prove the book's length each time it doubles, and a timeout or a plan without any seizure changes the node for the rest of the round. A counter selects the node of each sweep, because two relative changes in a row returned to the liar of two nodes. The custodian already takes each node in turn.

**Cost.** One more transaction for each fee report, and a few reads at each node in each round.

**Tests.** `TestOneNodeNeitherChoosesNorSuppressesAReport`, `TestNodeThatHidesTheCrashDelaysOnlyOneSweep`, `TestNodeThatFailsEachRoundCannotSkipTheTurnOfTheOther`.
