# The unused gas of a few transfers halved the capacity

Found by an independent model tester (execution). Sixty transfers a second with a gas limit of 16.7 million doubled the serial work of all other senders, and raised the base fee.

**Cause.** The schedule that defines serial work kept a worker busy for the whole gas limit of a discarded run. Three such entries occupied all workers for the rest of the block.

**Fix.** Under rules version 3 the model follows the real scheduler, which cancels such a run at its entry's turn. A run that executes no code, in its turn and on the state before the block, takes only its own work.

**Open.** Dependent contract calls with a high gas limit, placed between all the costly calls of a block, still occupy the workers. They can really loop on the stale state, and their result in turn does not show whether they did.
We tried charging only their work in turn. Nine parallel calls, each followed by a write and three calls that loop without that write, then had the same serial work
at gas limits of 60,000 and 16.7 million, but took 35 and 85 ms on three workers. So the budget would no longer bound the time, and the change was dropped.
No scheduler avoids that time: until the write is applied, such a run is identical to that of a long independent call.
Repeating each discarded run to measure it would exempt only the calls that do not loop, and looping costs an attacker nothing. The meter cannot tell the progress of a canceled run, so the repetition would be further unpaid serial work. What remains is to charge the sender for the occupied worker, which breaks the promise that unused gas costs nothing.

**Cost.** One more read of a cached account for each discarded run.

**Test.** `TestUnusedGasOfTransfersAddsNoSerialWork` and `TestUnusedGasOfTransfersBetweenParallelCallsAddsNoSerialWork`.
