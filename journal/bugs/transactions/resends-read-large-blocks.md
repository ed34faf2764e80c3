# Free resends took a validator to 7 GiB

**Found by** an independent model tester. 300 wallets each executed a transaction with 1.4 MB of logs. One WebSocket then resent those 4,000 times a second.

**Cause.** The pool looks a refused transaction up, so that a resend gets its receipt. The index holds only a prefix of each hash, and confirming a match decompresses the block.
That ran on the request's own goroutine, without a limit, and was charged 200 µs afterward.

**Fix.** The pool only admits or refuses. The RPC server consults the index and the blocks in memory, and confirms any other match on a read worker, which bounds, shares and cancels that work.
If no worker is free in time, the error is retryable and is no refusal. The result carries the location, so a synchronous send no longer looks it up twice.

**The same mistake elsewhere.** A follower's batch caused the same lookup, although the follower gets no reply. It now causes none. A send whose transaction was dropped uses the worker too.

**Rejected.** Every lookup on a worker: reads yield to execution, so an overload would have delayed its own refusals. Full hashes in the index would change the stored format.

| 30 s of resends at a validator with 4 cores | Memory | Another address's old receipt |
|---|---|---|
| Before | 587 to 7,792 MiB | 17.6 s |
| After | 669 to 1,993 MiB | Under 0.1 s |

The tester's script needs 8 cores. These runs had 7, so the other three validators shared two instead of three. The flood still keeps the read workers busy, and the validator used 3.2 cores.

**Cost.** The resend of a transaction in an old block waits for a worker, like a read of its receipt.

**Test.** `TestResendReadsABlockFromDiskOnlyOnAWorker`.
