# A few megabytes of transactions made a follower refuse all requests

**Found by** an independent model tester (clients).

**Symptom.** After 6 MB of transactions behind a nonce gap, or 16 MB of valid ones, a follower answered "syncing" for 5 to 24 s.

**Cause.** A validator reads its followers at 2 MiB/s. The follower queued its whole backlog again each second, on the link that also carries its requests for blocks and certificates, so its lease expired.

**Fix.** The pool sends each upstream at most 1.9 MiB/s, and retries at most half of that, only once the earlier submissions have left. Several followers share a validator's rate, so the link has flow control too:
after each 256 KiB of messages it waits for the response to an empty request, and other requests overtake the waiting messages. The request names no service, which the previous release also answers at once.

**Cost.** One round trip for each 256 KiB or 128 messages.

**Tests.** ~~`TestFollowerForwardsNoFasterThanItsUpstreamReads`~~ and `TestRequestOfAFollowerOvertakesItsQueuedMessages`.

**Regression.** An independent model tester (transaction pool) found that the paced queue kept its order of arrival, so 30 MB of unpaid transactions delayed a high tip by 10 s.
A follower now sends in the order of the pool (~~`TestFollowerRelaysAHighTipBeforeItsQueuedBurst`~~).

**Current tests.** `TestFollowerSendsNoFasterThanItsUpstreamReadsAndAHighTipFirst`.
