# Retries behind a nonce gap filled the leader's link

**Found by** an independent model tester, with 13 validators whose links and rates were a twelfth of the usual ones. One wallet gave each the same 2 MiB behind a nonce gap, once. The leader's link stayed full, and 3 terms ended in 24 s.

**Cause.** Each entry node resent up to 2 MiB a second, also of transactions that could not execute. Any executed transaction of the sender renewed that for 10 s. So one upload was repeated for two minutes, and paid nothing.

**Fix.** The resends of blocked submissions have a budget: each entry node gets 1/n of a quarter of the byte rate. A new leader also gets those under 10 s old, because a sender's nonces may be spread over several entry nodes.

**Result.** The tester's script shapes links between network namespaces. A copy on loopback, with 7 validators, measured 107 Mbit/s before and 8 after. The shaped links were not run again.

**Rejected.** Renewing a copy by its hash needs a new message, and would not bound what each new leader receives.

**Cost.** With 150 validators, a node renews about 80 blocked lending transactions a second. Others that wait for over 5 s expire at the leader, until they move up or become executable at their entry node.

**Test.** `TestResendsBehindAGapShareAQuarterOfTheByteRate`.
