# The SDK never recovered from a WebSocket handshake that hung

**Found by** an independent model tester (clients).

**Symptom.** A node hung for 75 s, and its machine was then reset. The open send, and every later one of that client, lasted until its signal. The client opened no further connection.

**Cause.** The SDK closed the dead socket, and viem connected again while the node still hung. viem waits for a handshake without a timeout, and meanwhile fails each request on the closed socket.

**Fix.** Before each poll the SDK requires an open socket. If viem's attempt has neither succeeded nor failed within the transport's timeout, the SDK closes viem's client, so the next poll creates another.

**Elsewhere.** The first handshake had no timeout either, and now has the same one. A send now starts only on an open socket, so a node that is down no longer counts as one that may have accepted it.

**Rejected.** Closing viem's client instead of the socket at once: that ends the application's subscriptions, which viem otherwise restores.

**Cost.** The SDK cannot close a socket whose handshake hangs, so one stays open for each timeout, until the node answers or resets it.
`waitForCredit` and `waitForPayout` leave a `fallback` transport's choice of a node to viem, so a hung first handshake holds them until their signal.

**Tests.** `sdk/test/sockets.test.ts`.
