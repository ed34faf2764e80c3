# One false quote stopped the custodian, and one liar of two nodes stopped every command

**Found by.** An independent model tester (clients).

**Symptom.** One of four nodes quoted the custodian a nonce behind a gap, and a base fee at which the transaction cost its whole balance. Honest mempools then refused all its other transactions for lack of funds.
The second of two `--rpc` nodes made every `lend` transaction fail with nonce 0 or a huge base fee.

**Cause.** The custodian signed the quote of one node. The commands took the lower of two nonces and the higher of two fees, so the liar chose each.

**Fix.** A nonce and a base fee are signed only if all nodes that answer, or more than may lie, agree with them. Otherwise the sender tries the quotes with an empty transaction, lowest first,
and takes both values from its verified receipt. The custodian makes this check unless its node quotes the minimum base fee and no nonce beyond its last receipt.
Rejected: repeating the operation itself with the other nonce, which could execute it twice.

**Failed attempt.** An independent model tester (lending) broke the first fix twice. It skipped the custodian's check at the minimum base fee. And an honest revert discarded that node's quote, so a liar's success stood alone.
A node that reverts now still disputes the quote. After a failed receipt, a revert outweighs a success, and equally frequent reasons all count, so `repay` still approves and `claim --wait` still waits.
That tester's script takes any further nonce for a late transfer, so it was run as a copy that checks both token balances.

**Elsewhere.** A gas estimate near 2^64 overflowed to a low gas limit.

**Cost.** While nodes disagree, one more transaction and up to 10 s for each operation. Above the minimum base fee, the custodian asks every node before each transaction. A liar of two can make a refused operation cost gas.

**Tests.** `TestOneLiarOfTwoNodesCannotPreventAnOperation`, `TestOneLiarOfTwoNodesCannotOverrideARevert`, `TestFalseQuoteOfTheOwnNodeIsNotSigned`.
