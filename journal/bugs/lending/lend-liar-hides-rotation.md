# One lying node hid a key rotation

**Found by.** An independent model tester (clients).

**Symptom.** With an old deployment record, the first of four nodes reported the old key version. `lend migrate` reported success without a migration, and `lend address` printed a retired key's address.

**Cause.** One node's agreement confirmed the record.

**Fix.** `migrate` and the key commands check the record with verified receipts. A query asks all nodes, and only more than may lie outweigh the report of a newer key.

**Elsewhere.** A query with `--contract` took the keys from the first node, and now takes the most frequent answer.

**Cost.** Three or more transactions in those commands. One liar of two nodes can make `address`, `find`, `keys` and `reconcile` refuse, because a query has no receipt to settle the dispute.

**Test.** `TestFirstNodeCannotHideAKeyRotation`.
