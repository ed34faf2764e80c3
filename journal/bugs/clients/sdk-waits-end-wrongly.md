# The SDK's waits ended at temporary errors, and outlasted their signal

**Found by** an independent model tester (interfaces).

| Symptom | Cause | Fix |
|---|---|---|
| A restart ended a wait over WebSocket. | Only HTTP errors were retryable. | Socket errors and -32603 are too. |
| With `require`, a timeout or an expected revert ended a wait. | `instanceof` compared classes of two builds of viem. | `retry.ts` classifies by name and code. |
| With `fallback`, 5 of 5 valid proofs were called forged. | The proof came from the second node, and the empty list of epoch ends from the first. | A wait asks each node by itself. A missing end is retryable. |
| A signal of 2 s ended a wait after 41 s, during which viem resent the transaction. | The signal was checked between requests. | Each request gets it, and the wait ends with it. |

**Elsewhere.** With `fallback`, a first node that answered `null` or forged a proof decided every wait. viem never closes a WebSocket whose peer is silent, so a wait now probes it after a timeout.

**Rejected.** Making a syncing node refuse a request for an end that it lacks: a node that is briefly behind, or dishonest, would still cause the error.

**Cost.** A receipt that takes over 1 s is requested from a second node. A refusal ends a send only once most nodes have given one, so with one of two nodes down the send lasts until its signal.

**Tests.** `sdk/test/verifier.test.ts`, `sdk/test/package.test.ts` on the packed package, and the fault matrix in `internal/portal/browser/faults.test.ts`.
