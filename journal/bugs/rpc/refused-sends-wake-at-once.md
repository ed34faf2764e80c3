# Every confirmation woke all refused sends

**Found by** a model's review of the code.

**Symptom.** With 20,000 unfunded sends that waited in one process on two cores, and a confirmation every 50 ms that covered none of them, the goroutine that recorded the confirmations ran up to 260 ms late. With 39 it ran 8 ms late.

**Cause.** A refusal waits until the node's state is confirmed. The [bound on waiting reads](pipelined-reads-stall-consensus.md) did not cover that wait.

**Fix.** At most 512 refused sends wait, and the others are in a FIFO queue. It is not that of the reads, because a refusal waits for a whole lease if no block arrives.

**Cost.** None for an accepted send. A refusal's waits count from its arrival, so the queue adds little to them.

**Test.** `TestConfirmationWakesABoundedNumberOfRefusedSends` failed without the fix.
