# A transaction behind a nonce gap locked its sender out

Found by an independent model tester (clients). A pooled transaction with a far higher nonce cost the whole balance, and the node refused the sender's next nonce for insufficient funds.

**Cause.** Admission summed the costs of all of the sender's submissions, although a nonce executes before the higher ones.

**Fix.** Only lower nonces count. A higher one that the balance no longer covers is blocked, and expires.

**Cost.** A sender can pool more than it can pay for. Blocked entries are evicted first and cause no refusal.

**Test.** `TestCostOfAHigherNonceDoesNotExcludeALowerOne`.
