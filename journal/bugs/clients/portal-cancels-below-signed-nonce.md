# The portal called a loan canceled that executed later

**Found by.** An independent model tester (clients).

**Symptom.** One of four nodes gave the wallet a nonce that was too high by 2. The cancellation used the true nonce, and the page said "It did not execute". The borrower's second loan then released the first: a debt of 20,000 DUSD instead of 10,000.

**Cause.** The page compared the cancellation with the nonce that it had requested, and ended its wait for any nonce. Both nonces were one node's statement.

**Fix.** The portal returns a nonce only once a second node has reached it. The page takes the nonce from the signed transaction if a node has it, and keeps waiting after a cancellation with a lower one.

Saying "outcome not verified" whenever the signed bytes are missing was rejected. The borrower would find no debt, and repeat the loan all the same.

**Elsewhere.** `eth_fillTransaction` has the same check. The first fix skipped a response whose id it could not match, and a second tester passed it with the id `1.0`. The portal now rebuilds such a reply from the request's calls, and treats a missing response, or a reply of 1 MiB, as a failure of the node.

**Cost.** Each query of a nonce goes to all nodes, and takes 3 s if no other confirms it. A wallet with another RPC URL, or a portal with one node, is protected only if a node shows the signed transaction.

**Tests.** `TestOneNodeCannotRaiseANonce`, `TestNodeCannotHideANonceFromThePortal`, `TestNonceOfAPendingTransactionIsReturnedOnceAnotherNodeHasReachedIt`, and "keeps waiting after a cancellation whose nonce is below the signed one" in `internal/portal/browser/faults.test.ts`.
