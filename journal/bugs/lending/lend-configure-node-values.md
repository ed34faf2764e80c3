# `lend configure` signed parameters from one node

**Found by.** An independent model tester (lending).

**Symptom.** A liar set a liquidation threshold of 1% during a change of the interest rate. A briefly stale node made a second command undo the first.

**Cause.** The command signed all seven parameters, and read those without a flag from one node.

**Fix.** It reads them from the verified receipt of a transaction that records the view. Contract version 3 refuses the write unless they still have the hash that was read.
Older contracts cannot compare, so a second admin can still act between the two transactions. The command then looks for that event, at one node, and exits with an error.
A merge in the contract was not built: older contracts need the verified read anyway.

**Elsewhere.** [The audit of RPC values](../../decisions/lend-rpc-values.md).

**Cost.** One more transaction. A flag with the current value now sends a transaction instead of failing.

**Tests.** `TestNodeCannotChooseAParameterWithoutAFlag`, `TestUpdateOfParametersNeverHidesAConcurrentChange`.
