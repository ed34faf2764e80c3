# More than 32 open polls of one filter deadlocked a WebSocket

**Found by** an independent model tester.

**How it showed.** After a pause of its node, a client that polled from a timer got no further reply on that socket.

**Cause.** A poll held its filter's lock while it [waited outside the window](websocket-reads-wait-in-window.md). It then needed a slot, and 32 later polls held all of them while they waited for that lock.

**Fix.** A poll takes the lock after its confirmation.

**Elsewhere.** No other method holds a lock across a confirmation that a call in the window waits for.

**Test.** `TestManyPollsOfOneFilterOnAWebSocketAreAllAnswered` fails without the fix.
