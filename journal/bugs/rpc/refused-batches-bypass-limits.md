# Refused batches of under 16 KiB bypassed the RPC limits

**Found by** an independent model tester (core).

**Symptom.** 3,000 WebSockets that each sent 32 batches `[1,1,...]` of 2 KB raised a node's memory to over 3 GiB, mostly after they had closed. Another address got no status for 20 s.

**Cause.** A message with a short text was decoded and answered even without a lease or CPU time, so that its refusal could carry its ids. Such a batch decodes to over 200 KB, and on a closed connection every charge failed at once.

**Fix.** The goroutine that reads a connection reserves the CPU time and the memory for decoding a message and for refusing each of its calls. A small refusal is leased from the connections' part of the budget,
one at a time for each WebSocket. No call starts on a closed connection. With the tester's script, memory reaches 640 MiB, and status replies are at most 0.2 s apart.

**Cost.** A small request that gets no CPU time in 5 s, or no memory even for its refusal, now gets HTTP 503 or close code 1013 instead of -32005.

**Tests.** `TestRefusalNeedsALeaseForItsDecodedSize`, `TestMessageWithoutCPUTimeIsNotDecoded` and `TestBatchEndsWithItsConnection`.
