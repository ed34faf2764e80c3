# One liar chose the deposit address if the honest nodes were slow or down

**Found by.** An independent model tester (clients), in [an earlier fix](lend-fastest-node-chooses-address.md).

**Symptom.** Three of four nodes took 1.8 s for each call. `lend address --contract` printed an address of the fourth node's own key.

**Cause.** The poll ended 5 s after the first answer, and an undisputed answer counted as confirmed.

**Fix.** Before it prints, `address` polls the nodes again without that timeout. With `--contract` it needs t+1 that report the same keys.
With a deployment record it needs none, but a slow node's report of a newer key is a refusal. The other queries direct no payment, and their output is one node's word anyway.

**Cost.** A second poll. With `--contract` and only t working nodes, the command refuses. Beside a liar and slow nodes it refuses instead of printing the true address. If one of two nodes is paused, it waits for the read timeout.

**Test.** `TestAddressNeedsMoreNodesThanMayLie`.
