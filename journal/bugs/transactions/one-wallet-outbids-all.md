# One wallet with a higher tip limited all others to a fifth of the capacity

Found by an independent model reviewer of the history, in a test that had been weakened. Users who needed 30% of the capacity waited for over 1 s beside one wallet's costly calls.

**Cause.** Senders took turns only among equal tips. A tip that was 1 wei higher gave one sender everything but the arrival share.

**Fix.** A sender's tips count for half of the usage window, which covers its executed and its queued work. Beyond that its entries rank with a tip of 0, in selection, admission and eviction, so they still get whatever others leave.
A voter accepts that rank only while the sender has a third of the executed work. The margin covers a leader that is slower than the voter. The leader does not lower the rank of an overdue entry, so a wrong estimate ends no term.

**Failed.** Without the entry's own duration in the sum, calls of 224 ms kept regaining their rank, and other users waited for 700 ms.

**Result.** In one run each with 4 validators on 4 cores, 16 users beside such a wallet got 713 receipts in 15 s instead of 374, and their median latency fell from 603 to 302 ms.

**Cost.** In an overload no tip buys one sender much more than half of the capacity, and a lying leader that fills its blocks with paid work can limit it to a third of that work.
Accounts are free, so several wallets can still buy four fifths. The base fee then doubles every 10 s.

**Conflict with the earlier order.** The manual promised that a higher tip goes first without exception, apart from the fifth for the oldest. That and the restored test cannot both hold.
The test's wallet has the higher tip and 284 calls of 224 ms, so that order owes it four fifths of the capacity throughout. The users offer 30% and get 20%.
One who arrives after t seconds then waits for t/2 in order of arrival, or is refused. The test requires under 500 ms until t = 5 s, and no refusal.
With the sender's share removed from selection and deadline, users waited for 1.32 s within the first 2 s.

**Test.** ~~`TestOneWalletWithAHigherTipHardlyDelaysOtherUsers`~~ and ~~`TestOneWalletWithAHigherTipKeepsHalfOfAnOverloadedNetwork`~~ failed without the fix. The latter also requires that censoring the wallet ends the term.

**Current tests.** `TestHalfOfTheWorkGoesByTipAndHalfToSendersInTurn`, and the case "one costly wallet at ten times the tip" of `TestPathCases`. The pool [was rebuilt](../../decisions/transaction-pool.md).
