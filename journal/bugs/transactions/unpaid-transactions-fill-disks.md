# Unpaid transactions were ordered in every block

Found by an independent model tester (review). One wallet wrote 300 MB to every payload log in 15 s, for the price of 170 KB.

**Cause.** The pool judged a sender by its last balance. EIP-7702 code spent that within the block, so one entry was skipped and the large ones behind it were deferred and selected again. The same happened without code: the forecast ignored the cost of a sender's executed and ordered transactions.

**Fix.** The forecast deducts those costs. No forecast can cover a delegated sender, so `unpaidLimiter` bounds the loss: each 128 KiB that blocks skip for a nonce or a balance restricts all delegated senders to their first 4 KiB for 1 s. The limit is part of `iterateExecutable`, which the leader and the voters share, and depends only on blocks.

Rejected on paper:

- One pending transaction for a delegated sender, as in go-ethereum. Many senders with one large transaction each avoid it.
- A penalty for the sender. A new account has none.
- Counting skipped bytes toward the base fee. A wallet could then raise everybody's fee almost for free.

An authorization invalidates the entries of a sender that is not yet delegated, so the leader [recovers its signer](unpaid-authorizations.md). It selects none of that signer's entries behind a valid authorization, unless they are overdue.
Once the authorization is executed, the signer's nonce advances and it counts as delegated.

Anyone can cause restrictions on purpose, and a restriction of only the skipped sender would bound nothing, because accounts are free. But nothing can drain the sender of a payload's first entry.
So the leader starts its arrival share with the oldest restricted entry that is valid on the state after the parent, unless another entry of the share goes first.
The first version ignored that order, and an independent model tester (transaction pool) took the whole share with one sender (~~`TestExemptEntryDoesNotPrecedeOlderEntriesOfTheArrivalShare`~~).
`TestSkippedEntriesOfOneSenderDoNotRestrictAnother` and `TestExemptEntryCannotBeDrained` cover the exemption.

**Open.** That entry has no deadline, so a lying leader can omit it (~~`TestLeaderThatOmitsARestrictedEntryMissesTheDeadline`~~). An honest one also omits it while it has not executed the parent, which no voter can check.
Taking an overdue entry on an unknown state would let a wallet store 128 KiB unpaid in each block, ten times the limiter's rate.

A prototype let the entry node time its submissions regardless of the restriction. It passed that test, but was not kept: witnesses must time the entry too before a term ends,
and a deadline would apply to entries that an honest leader may not select. Two tests with an honest leader, on an unexecuted parent and with 20 queued entries, showed no complaint. That result is unexplained, so the prototype's safety is unknown.

**Cost.** One more read of a cached account for each admission, and one recovery for each authorization. During a restriction, a delegated sender waits for up to 30 s with whatever exceeds 4 KiB.

**Test.** Each of `TestDrainedSendersStoreFewUnpaidBytes`, `TestEntryThatAnAuthorizationInvalidatesIsNotOrdered` and `TestEntriesThatEarlierNoncesMakeUnaffordableAreNotOrdered` failed without the fix. The tester's script passed once on the fixed programs, on 4 cores.

**Current tests.** `TestExemptEntriesAlternateBetweenTheHighestTipAndTheOldest`. No test shows the omission.
