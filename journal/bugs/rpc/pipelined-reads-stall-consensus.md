# A burst of reads on thousands of WebSockets starved consensus

**Found by** an independent model tester (core).

**Symptom.** 8,000 WebSockets that each sent 64 `eth_blockNumber` to two of four validators stopped blocks for 5 to 10 s.

**Cause.** Each connection started 32 goroutines before any charge or lease. The charge for a call omitted its goroutine, and the throttle admitted a burst of 250 ms at once, behind which consensus waited for a core.
Every unconfirmed read woke each 250 ms and locked the readiness monitor's mutex, which the checkpoint tracker needs: one profile had 27,508 waiters.

**Fix.**

- A message gets a goroutine only [after its reservations](refused-batches-bypass-limits.md), which include 30 µs for it. Each read of a subscription is charged too.
- After each millisecond of admitted cost, the throttle yields its core and admits nothing meanwhile. So wrong estimates lengthen its fair queue, and not the Go scheduler's.
- At most 512 reads wait for a confirmation. The others wait in a [FIFO queue](../readiness/confirmed-reads-starve-in-queue.md), and wake one at a time.
- A refused or repeated send is charged before the work that follows its wait, because one block wakes many.

With the tester's script, all on three cores, the longest block gap is 0.4 s.

**Cost.** A message is charged 40 µs instead of 10 µs, beside its bytes and transfers, so a node serves under 25,000 messages a second for each four cores.

**Tests.** `TestWebSocketHasOneRefusedMessageAtATime`, `TestThrottleYieldsToRunnableGoroutinesWithinItsBurst`, `TestConfirmationWakesABoundedNumberOfReads`,
`TestSubscriptionWithoutCPUTimeReadsNothing`, `TestRefusedSendIsChargedAfterItsWait` and `TestRepeatedSendIsChargedAfterItsWait`.
