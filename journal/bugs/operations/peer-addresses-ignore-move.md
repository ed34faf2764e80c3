# A move had no effect on nodes with `validators.peer_addresses`

**Found by** an independent model tester (the operator's tools).

**Symptom.** After two of four validators had moved, they never connected to each other. Every command succeeded. One crash of a third validator then made both refuse clients.

**Cause.** The setting replaced the signed address of every genesis key in every epoch, while the readiness check probed the signed address.

**Fix.** An entry applies until a change signs another address for its key than the one published before: that of the previous change, or of `peers.json`.
`pin_getEpoch` and `network propose` use the published address, so one node's proxy is never mistaken for a move. The readiness check probes the address that the mesh will dial.

**Limit.** Without `peers.json`, nothing tells a move in the first change from a proxy. The entry then stays, `propose` refuses such a move and names the remedy, and `check` reports the old address as unreachable.

**Rejected.** Dialing the signed address when the configured one fails would bypass the link proxies with which the benchmark cuts connections.

**Cost.** A validator that has moved can no longer be given a local address. An earlier release signed the proposer's own entries, so a stored change may now count as a move.

**Tests.** `TestConfiguredAddressAppliesUntilAChangeMovesItsValidator`, `TestProbeDialsTheAddressThatTheMeshWouldUse`, `TestMoveThatTheNodeWouldIgnoreIsNotProposed`.
