# A partly synced regtest peer passed for current

**Found by** the model that wrote the [checks of external peers](../../decisions/external-peers.md#syncing-peers).

**Symptom.** The follower that `pinchain genesis`, `verify`, `lend reconcile` and the custodian use took the tip of a mock peer that was still downloading its chain, but answered `getheaders`.

**Cause.** The only sign of such a peer was a tip over 24 hours old, and a regtest chain may pause for any time.

**Fix.** The peer's own state decides. Bitcoin Core announces its initial block download with the highest fee filter, which now marks it as `syncing` on every network. btcd ignores `getheaders` while it is below its sync peer, which was already detected.

**Limit.** A peer that considers itself synced sends the same messages as one on a chain that ends at its tip, so no client can tell them apart. A scan still refuses peers that are below its cursor.

**Cost.** Like btcd, Bitcoin Core needs a new block after it starts on a regtest chain that is over a day old.

**Test.** `TestPartlySyncedRegtestPeerSuppliesNoTip`, with a mock peer. Nothing was run against Bitcoin Core.
