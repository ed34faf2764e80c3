# One false quote stopped the custodian, and one liar of two nodes stopped every command

**Found by.** An independent model tester (clients).

**Symptom.** One of four nodes quoted the custodian a nonce behind a gap, and a base fee at which the transaction cost its whole balance. Honest mempools then refused all its other transactions for lack of funds.
The second of two `--rpc` nodes made every `lend` transaction fail with nonce 0 or a huge base fee.

**Cause.** The custodian signed the quote of one node. The commands took the lower of two nonces and the higher of two fees, so the liar chose each.

**Fix.** A nonce and a base fee are signed only if all nodes that answer, or more than may lie, agree with them. Otherwise the sender tries the quotes with an empty transaction, lowest first,
and takes both values from its verified receipt. The custodian makes this check whenever its node quotes more than the minimum base fee.
Rejected: repeating the operation itself with the other nonce, which could execute it twice.

**Elsewhere.** A gas estimate near 2^64 overflowed to a low gas limit.

**Cost.** While nodes disagree, one more transaction and up to 10 s for each operation. Above the minimum base fee, the custodian asks every node before each transaction.

**Tests.** `TestOneLiarOfTwoNodesCannotPreventAnOperation`, `TestFalseQuoteOfTheOwnNodeIsNotSigned`.
