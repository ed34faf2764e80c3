# The price feed kept using a dead connection

**Found by** an independent model tester (incidents), with real processes.

**How it showed.** After its HTTP/2 connections were silently lost, it reported nothing for 945 s, although new connections worked.

**Cause.** The timeout of an HTTP/2 request cancels only its stream, and the default transport sends no ping.

**Fix.** `internal/platform/httptransport` pings after 5 s of silence, and closes the connection after 5 more. The price sources and the requests to signers use it.

**Also checked.** HTTP/1 closes a connection at each timeout. The connections to the nodes belong to the Go client.

**Cost.** One ping every 5 s on an idle HTTP/2 connection.

**Test.** `TestOnlyADeadHTTP2ConnectionIsReplaced` in `internal/platform/httptransport`.
