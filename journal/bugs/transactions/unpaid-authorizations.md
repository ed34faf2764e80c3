# Unpaid EIP-7702 authorizations delayed forwarded transactions

**Found by** an independent model tester (transaction pool), in the fix that forecasts authorizations.

**Symptom.** With 4 validators on 3 cores, transactions with 660 authorizations behind a nonce gap raised the median latency of high tips from 0.1 s to about 1.1 s, and ended up to 4 terms in 20 s.

**Cause.** Every node recovered all authorities of a transaction on arrival, before it looked at the nonce. Only execution pays for that work.

**Fix.** Only the leader recovers authorities, for the entries that it has selected, and without the pool's mutex. It then selects again with the result.
It ignores entries that an earlier authorization invalidates, and stops at as many authorizations as one block can execute. An overdue entry is selected without its authorities, so the deadline needs no excuse.

Another independent model tester (transaction pool) showed that a selected entry need not pay: drained delegated senders used up each proposal's recoveries.
So an authorization counts as 1 KiB in the [restriction of such senders](unpaid-transactions-fill-disks.md) (`TestSkippedAuthorizationsRestrictThoseOfDelegatedSenders`). The few proposals between two restrictions can still be delayed.

Rejected on paper:

- Recovery within the selection. One proposal could hold the mutex for 2 s.
- Recovery in the background once an entry is executable. An outbid or replaced entry is executable too, and pays nothing.
- No recovery, and a restriction of all senders behind any authorization. One authorization in each block would delay every large transaction.

**Result.** With 4 validators on 4 cores, and 130 such transactions offered each second, the median latency of other users fell from 794 to 100 ms. That is one run of 15 s each.

**Cost.** A proposal with new authorizations is selected twice, and waits for up to about 2,500 recoveries, which is about 0.1 s by calculation.
Other nodes learn that an authorization has used a nonce only from a state read, so they report it to the client about 0.65 s after the submission.

**Test.** `TestAuthoritiesOfUnorderedTransactionsAreNotRecovered` and `TestProposalRecoversOnlyTheAuthoritiesThatOneBlockCanExecute` failed without the fix.
