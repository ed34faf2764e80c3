# A resumed devnet could not reach a validator whose key had been replaced

**Found by** the test that upgrades a stored devnet.

**Symptom.** After `network propose --replace` and a restart of `pinchain devnet`, `network check` listed that validator as unreachable, and it lacked a peer.

**Cause.** Each start chose fresh ports. `validators.peer_addresses` overrides only the addresses of genesis keys, so the others dialed the port that the change had recorded.

**Fix.** A resumed validator keeps its mesh address if that is free. Overriding addresses by name was rejected, because a replacement may move a name to another machine.

**Cost.** None.

**Test.** `TestResumedValidatorKeepsItsMeshAddressIfThatIsFree`.
