# A flood of calls starved the reads of new connections

**Found by** runs of `hostile.toml`, and a model's flood of a devnet on three cores.

**Symptom.** Beside 500 connections that each sent one endless `eth_call`, `eth_blockNumber` on a new connection from the same address failed after 5 s. That is any user behind the same proxy.

**Cause.** The first requests of an address's connections shared one queue, newest first, so a steady flood overtook every other one.

**Fix.** Each method has its own such queue, and they share the time fairly.

**Second fix.** A first request still starved behind a flood of its own method and address. No queue order can prefer a request that it cannot distinguish from the flood, but running it briefly can.
A first request is now canceled after 1.5 ms if others of its queue have not run, and its retry goes to the end of the queue.

**Limit.** Above about 670 long first requests a second for each worker of that queue, a connection's equal share is below 1.5 ms. The excess gets the retryable error of an overload.

**Not reproduced.** `pin_getStatus` took at most 0.31 s under ten floods of up to 1,500 connections on loopback, including oversized batches. The timeouts on VMs came with packet loss at the flooding machine, which also polled.
A flood of resubmissions did delay it; see [that bug](resubmission-flood.md).

**Cost.** While its queue is not empty, a longer first request loses 1.5 ms of work, and waits behind earlier retries. Near the limit above, few of those complete.

**Tests.** `TestFirstTaskDoesNotWaitForNewConnectionsOfAnotherClass`, `TestShortFirstTaskRunsBesideNewConnectionsOfItsOwnClass` and `TestFirstTasksThatYieldedComplete`.
