# A peer that disconnects often could receive the same sweeps again and again

**Found by** an independent model reviewer, who repeated `TestAllSweepsReachThePeerBeforeOneBlockThroughDisconnects`. It took from 3 s to over 70 s on a busy host.

**Cause.** The delivery sent a whole window at once. A peer that disconnected within it could lose every pong, so the next connection began with the same transactions, up to 5 s later.

**Fix.** The window starts at 16 transactions, and grows with the acknowledged count. So each connection that survives the first 16 makes progress.

**Cost.** A few more round trips for each delivery of up to 4,096 transactions.

**Test.** The same one, unchanged.
