# A submission whose nonce an authorization used keeps waiting (fixed)

**Found by** an independent model tester, with delegated senders on 4 validator processes.

**Symptom.** An account signs an EIP-7702 authorization and a transaction with the same nonce, and they enter at different nodes. In 5 of 12 attempts the transaction's send got code 4 after 20 s, instead of `nonce too low`.
In a run with some full blocks and 16 such timeouts, nodes also refused 445 sends because "transactions that go first have waited for 2s", although every receipt arrived within 1.6 s of its first send.
By the code, the invalid entry ages like any other, for up to 2 minutes.

**Cause.** The entry node applies an authorization only if it has pooled its transaction, and otherwise reads an account again only if an entry is blocked. This entry looked executable.
The leader had dropped it, so no block reported it as skipped. Delegated code that creates a contract or spends the balance has the same effect.

**Fix.** Each sweep also reads an account with a submission if it is delegated, or if any authorization has executed since its last read.

| Rejected | Reason |
|---|---|
| Recovering the signers of every executed authorization | It repeats up to 600 recoveries for one transaction under the pool's mutex, and misses delegated code. |
| Reading every account with a submission | In any overload, those reads would take the 1,024 of a sweep from the blocked accounts. That now needs an overload with authorizations. |

**Test.** `TestSubmissionEndsOnceAnAuthorizationOrDelegatedCodeUsesItsNonce`.
