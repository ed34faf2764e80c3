# One false output broke a borrower's page for good

**Found by** an independent model tester (interfaces).

**Symptom.** After a node had once listed an output with a txid of 29 bytes, every refresh failed, also after a reload with honest nodes.

**Cause.** The page stored the output unchecked, and sent it in each later query, which the node refused whole.

**Fix.** Outputs are validated when they arrive and when they are read from storage.

**Elsewhere.** A remembered value or key version overrode the current answer for the same output, so a false one made a deposit unclaimable in that browser. One false height froze the figures until a reload, because refreshes were ordered by height. A value that cannot be displayed now shows an error until the next refresh.

**Cost.** None.

**Test.** "recovers from false outputs once the node is honest again" in `internal/portal/browser/faults.test.ts`.
