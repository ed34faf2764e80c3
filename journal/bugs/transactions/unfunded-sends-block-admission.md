# Unfunded transactions with a high tip made a node refuse funded ones

Found by an independent model tester (limits). Beside one WebSocket that sent unfunded transactions, half of a wallet's transfers were refused, at any tip.

**Cause.** The queue of sender recoveries refused by the declared tip, which costs nothing before the sender is known.

**Fix.** It refuses no submission whose address, or whose connection within that, holds at most an equal share of the queue.

**Cost.** A funded submission still waits behind the queue, for about 250 ms. Followers share one part at each validator.

**Test.** ~~`TestUnfundedTransactionsWithAHighTipCauseNoRefusalOfFundedOnes`~~.

**Current tests.** `TestFloodWithAnUnfundedTipCausesNoRefusalOfAnotherClient`.
