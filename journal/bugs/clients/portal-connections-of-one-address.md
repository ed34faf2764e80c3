# One address held all connections of the portal

**Found by.** A model that reviewed an earlier fix. It was a known issue.

**Symptom.** Once one client held as many connections as the portal accepts, no other could connect.

**Cause.** The listener had one limit for all. Only the request slots were divided among addresses.

**Fix.** Connections have leases of the same kind of quota. Behind a trusted proxy, a connection counts for the user of its latest request.

**Elsewhere.** The node's RPC server and the signer already replace connections.

**Cost.** At the limit, a further connection of the largest holder is closed instead of queued.

**Tests.** `TestConnectionReplacesOneOfTheAddressThatHoldsAll`.
