# HTTP 502 at a WebSocket handshake was final, and a handshake could not be canceled

**Found by** an independent model tester (clients).

**How it showed.** With two of five `ws://` URLs behind a proxy that answered 502, some sends ended at once beside three healthy nodes. With a paused node, `MultiClient.Close` took 27 s.

**Cause.** The handshake's error had no status that `IsRetryable` could read. gorilla/websocket applies a context's deadline to a handshake, but not its cancellation.

**Fix.** Both sockets of a client, and their reconnections, now dial through `openWebSocket`. It returns an `rpc.HTTPError`, as a POST does, and closes the connection when the context ends.

**Also checked.** HTTP requests already had both properties.

**Cost.** None.

**Tests.** Without the fix, `TestStatusOfAWebSocketHandshakeIsClassifiedLikeThatOfAPost` in `client` fails, and `TestCancellationEndsAWebSocketHandshake` hangs.
