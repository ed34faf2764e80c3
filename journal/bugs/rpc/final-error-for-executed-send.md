# A send got a final error although its transaction executed

**Found by** independent model testers (execution; clients).

**Symptom.** A validator that was two blocks behind answered a final transaction with "insufficient funds". A pruned node answered an evicted send with code 4444.
A replaced or skipped transaction got -32000 while another node's copy could still execute.

**Cause.** A lease lets a node answer from state that is seconds old, and the pool's verdict on that state was returned as final. After a drop, the error of the index lookup
took precedence over the pool's reason, and every reason but expiry and eviction was final.

**Fix.** Before a refusal that depends on state, the node gets a lease that it requested after the request arrived, waits up to 5 s for a block with a later timestamp, and submits again.
The timestamp covers a follower whose upstream is behind too. Without such a block, or with one over 1 s ahead of its clock, the node needs a second lease, requested a whole lease duration after the request.
A first version refused when the 5 s had passed; an independent model tester (lending) cut a lagging upstream off in that time, and got the final error again. An accepted transaction gets a final error only if another has used its nonce and no block since its admission is missing.
Every other drop, and a canceled request, gives code 4 or -32005 with the hash.

**Limit.** A follower whose clock is behind by less than its upstream lags, plus 1 s, could still refuse on state that is old by that clock error; see [its fix](../readiness/follower-refuses-on-old-state.md). No node can rule out that somebody submits a refused transaction later, once it is valid. The Go client therefore still marks refusals with `ErrOutcomeUnknown`.

**Cost.** Such a refusal takes up to about 0.4 s, and over 5 s on a node whose clock differs from the chain's by seconds. While one waits, a validator probes its peers four times a second.

**Tests.** `internal/node/rpc/refusals_test.go`, and ~~`TestWaitForConfirmationNeedsALaterProbeAndRequestsIt`~~.

**Later.** [Reads now wait for the voted heights of a quorum](../../decisions/read-confirmation.md). A refusal needs only that, and no timestamp.

**Current tests.** `TestRefusalNeedsAConfirmationAtAnyClockOffset` and `TestRoundsStartOnDemandAndAreShared`.
