# A refused transaction can still execute

**Found by.** Independent model testers (execution; clients). It is what remains of [two](../rpc/final-error-for-executed-send.md) [fixes](../clients/two-liars-refuse-a-send.md).

**Symptom.** A node refuses a transaction with `insufficient funds`. The sender is funded, someone submits the same bytes, and they execute.

**Why no node can prevent it.** Validity depends only on the signed bytes and the state, and an Ethereum transaction has no expiry. A refusal changes neither, and a lying node can refuse without telling any validator.
So the other validators cannot distinguish that submission from a first one. Recording honest refusals in the state would give unfunded senders free storage, and let anyone destroy a transaction by submitting it early.
Only another transaction with that nonce decides the outcome, and an unfunded sender cannot send one.

**What was fixed.** `SendTransactionVerified` of both clients, and so each `lend` command, already called the outcome unknown and named the hash and nonce. The three send methods that `Client` inherits from ethclient
returned the bare refusal, also to contract bindings. They now wrap `ErrOutcomeUnknown` too.

**Cost.** A caller needs `errors.As` to read the code of those errors.

**Test.** `TestRefusedTransactionHasAnUnknownOutcomeAndCanExecuteLater` requires that error from all four methods of `Client`. It then executes the same bytes, which is documented behavior.
