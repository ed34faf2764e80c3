# The Go client kept a dead connection that was in use

**Found by** an independent model tester.

**How it showed.** A call and a subscription at a paused node still waited after 150 s, while other calls were made.

**Cause.** The WebSocket relay only forwarded the pings of go-ethereum's client, which postpones its ping at each write. The HTTP transport had no HTTP/2 pings, so the liquidator and the other services stayed on a dead connection behind a TLS proxy.

**Fix.** Both WebSockets of a client use one pinger, which does not depend on writes. HTTP uses the transport that detects dead peers.

**Cost.** One more ping every 10 s for each WebSocket client.

**Test.** `TestCallOnAPausedNodeFailsAlthoughOtherCallsAreSent` fails without the pings.
