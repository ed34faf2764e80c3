# A command reported the receipt of an earlier one

**Found by.** Two independent model testers (history, lending).

**Symptom.** Beside a lagging node, ten runs of `lend transfer` printed a verified receipt, and two executed. Equal concurrent commands did the same, and a liar made `pause` succeed without effect.

**Cause.** The nonce came from one node and signing is deterministic, so two invocations built one transaction.

**Fix.** Each transaction has a random address in its access list. The nonce is the highest that more nodes report than may lie, and the sender waits up to 5 s while any reports a higher one.
Rejected: signing again after "nonce too low". A refusal does not prove that the first transaction did not execute, so a transfer could run twice. Random low bits of the fee cap give too few bits.

**Elsewhere.** The custodian and `deploy` use the same sender. [The audit of RPC values](../../decisions/lend-rpc-values.md) has the rest.

**Cost.** 2,400 gas and 23 bytes for each transaction, and four requests to every `--rpc` node. One of two concurrent commands of an account can fail. A liar can delay each transaction by 5 s.

**Tests.** `TestRepeatedCommandNeverReportsTheEarlierReceipt`, `TestFaultyFirstNodeCannotPreventAnOperation`.
