# One node faked a repayment in the portal

**Found by** an independent model tester (interfaces).

**Symptom.** A node repeated its earlier nonce and fees, so the wallet signed the bytes of an earlier repayment. The page verified that old receipt, and said "Repayment complete".

**Cause.** The page verified that the wallet's hash had executed, but not that this hash was the new transaction.

**Fix.** The call data ends with 16 random bytes. A receipt counts only if its proven transaction has them, and the account's signature.

**Elsewhere.** The random bytes alone do not suffice: a wallet returns the hash from the node's reply, so the node can name any old transaction. The SDK's receipt therefore includes the proven transaction. The signature is checked because the node sees the bytes, and could put them in its own transaction.

**Cost.** 16 bytes of call data.

**Test.** "takes no receipt of an earlier transaction as a success" in `internal/portal/browser/faults.test.ts`.
