# The users behind a proxy had one fair share

Found by an independent model reviewer, by reading. An earlier run had given them a p99 of 5.2 s for reads beside one hostile user.

**Cause.** Shares belong to the address of the TCP connection, which is the proxy's.

**Fix.** `rpc.trusted_proxies` names the proxies. The server reads `X-Forwarded-For` from the right while a listed proxy wrote the entry, so a forged entry is never reached, and a portal behind another proxy needs no setting.
Each request moves its connection, with the lease on its memory, to that address.

**Rejected.** Trusting loopback by default: a local proxy that passes the header on unchanged would let every client choose its address.

**Cost.** A request on a shared connection counts as the first of a new one whenever its user differs from the previous one. Its header lines are charged to that previous user.

**Tests.** `TestOnlyATrustedProxySeparatesItsClients`, `TestClientIsTheLastAddressThatATrustedProxyWrote` and `FuzzClientCannotForgeItsAddress`.
