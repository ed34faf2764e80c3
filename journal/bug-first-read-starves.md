# A flood of calls starved the reads of new connections

**Found by** runs of `hostile.toml`, and a model's flood of a devnet on three cores.

**Symptom.** Beside 500 connections that each sent one endless `eth_call`, `eth_blockNumber` on a new connection from the same address failed after 5 s. That is any user behind the same proxy.

**Cause.** The first requests of an address's connections shared one queue, newest first, so a steady flood overtook every other one.

**Fix.** Each method has its own such queue, and they share the time fairly. A first request can still starve behind a flood of its own method and address.

**Not reproduced.** `pin_getStatus` took at most 0.31 s under ten floods of up to 1,500 connections on loopback, including oversized batches. The timeouts on VMs came with packet loss at the flooding machine, which also polled.
A flood of resubmissions did delay it; see [that bug](bug-resubmission-flood.md).

**Cost.** None measured. **Test.** `TestFirstTaskDoesNotWaitForNewConnectionsOfAnotherClass`. `TestShortFirstTaskRunsBesideNewConnectionsOfItsOwnClass` is expected to fail: no queue order can prefer a request that it cannot distinguish from the flood.
