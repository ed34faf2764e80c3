# The SDK threw other nodes' refusal of a send that one node had accepted

**Found by** an independent model tester (load), before any release had the bug.

**Symptom.** With a `fallback` transport of three honest nodes and a rising base fee, 13 of 20 sends threw a final -32000 after 2 s, and then executed.

**Cause.** The first node held the request until the receipt, so the SDK also sent to the other two. They validated the transaction as new, and two refusals of three ended the wait.

**Fix.** A send throws only if most nodes have failed, and they include each node that may have accepted the transaction. It then throws such a node's error.
A node that has failed is polled for the receipt, so the send also completes if the accepting node stops after forwarding the transaction.

**Elsewhere.** The same held after code 4, a retryable error with the hash, a timeout and a lost connection. [The portal's proxy](portal-refuses-accepted-send.md) had the same mistake.

**Rejected.** Ending the send at the accepting node's refusal alone: one dishonest node could accept and then refuse. Resending to the nodes that have refused: their overlapping requests could delay a true refusal without bound.

**Cost.** If a node may have accepted a send and never answers again, a true refusal is not reported, and the send lasts until its signal. One dishonest node can cause that, but cannot withhold a receipt.
A node that is down counts so too if its error does not show that no connection existed, as in a browser or over a WebSocket.

**Later.** That wait [is now bounded](sdk-send-waits-for-a-silent-node.md).

**Tests.** "a send through three nodes" in `sdk/test/verifier.test.ts`.
