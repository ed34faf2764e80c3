# One slow external peer held up the end scan

Found by two independent model testers.

**Symptom.** A validator that returned by a snapshot refused clients for over 130 s, although its second external peer was healthy. The first sent bodies at 100 kbit/s in one case, and at 1 byte/s in the other.

**Cause.** `chainreader` asked one peer until that failed, and every byte renewed the timeout. The custodian, the signer and the commands use the same reader.

**Fix.** All peers take blocks from one queue. A peer's window grows from 1 to 16 requests while it answers within 1 s, and halves otherwise. A request counts until it is answered, even if another peer was faster.
An idle peer repeats a request that has been pending for twice its own last response time, or for 10 s.

**Rejected.** Repeating every late request at the next peer. The protocol cannot cancel one, so a link that all peers share would carry most blocks twice.

**Elsewhere.** `WaitForHeaders` waited for a slow peer's whole header chain. After 10 s it now does so only if that peer has reported a greater height than the best complete chain.

**Cost.** On a shared slow link, each peer may repeat one body at the end of a batch of 16, or of a single fetch. A new reader needs about four round trips to open its window.

**Tests.** `TestSlowPeerDoesNotHoldUpAScan`, `TestSlowPeerHoldsUpTheHeadersOnlyIfItReportsMore` and `TestPeersOnOneSlowLinkRepeatAtMostOneBodyEachInABatch`, on a simulated clock.
