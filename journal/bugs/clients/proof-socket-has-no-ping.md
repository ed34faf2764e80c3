# The client did not detect a dead proof WebSocket

**Found by** a model's review of the client.

**Symptom.** If a node or proxy kept the TCP connection open but sent nothing, each send and each request for a proof waited until its deadline, and the next one used the same socket.

**Cause.** go-ethereum's client pings its own socket. The second socket, which carries proofs, had no ping.

**Fix.** It sends a ping every 10 s, and closes with a retryable error after four without a pong or a part of a reply. The next call dials again.

**A second cause.** One read on the other socket hung until its deadline while nodes restarted. A likely cause is in go-ethereum's client: if it handles a connection's failure between a request's write and the report of that write,
it neither fails nor resends the request. The client's sends are serial, so the relay now has it send a notification, and reports the failure only once that has arrived.
Answering the last request with a JSON-RPC error was rejected, because callers would take a transport failure for the node's reply.

**Cost.** One ping every 10 s on each socket.

**Tests.** `TestProofSocketEndsOnlyIfTheNodeSendsNothing` and `TestCallEndsIfItsConnectionFailsBeforeItsWriteReturns`.
