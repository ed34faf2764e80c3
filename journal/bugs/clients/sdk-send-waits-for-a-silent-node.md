# The SDK's send of an invalid transaction never ended beside a silent node

**Found by** a model, as the cost of [an earlier fix](sdk-refuses-accepted-send.md).

**Symptom.** One node of a `fallback` transport took the request and never answered, and the others refused the transaction. Without a signal, the send lasted for ever.

**Cause.** A node that may have accepted the transaction outweighed every refusal, without an end. But its copy matters only if a later state can make the transaction valid, and only while that copy exists.

**Fix.** The send throws at once if most nodes refuse for a cause that no block can change, such as a used nonce or too little gas for the call data.
For any other cause it waits 130 s, which exceeds the lifetime of a transaction in a pool. It then sends again, and throws if most nodes still refuse.

**Rejected.** The 3 s that the Go client gives a silent node: under a rising base fee an accepted transaction can wait longer, which was the earlier bug.

**Cost.** None for a valid transaction. As after any error, a node that kept the transaction can submit it once it is valid.

**Tests.** "a send through three nodes, of which the first never answers" in `sdk/test/verifier.test.ts`.
