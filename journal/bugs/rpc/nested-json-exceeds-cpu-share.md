# Deeply nested JSON exceeded the CPU share for decoding

**Found by** an independent model tester (RPC).

**Symptom.** 20 WebSockets sent `eth_getLogs` whose `topics` were 9,000 nested arrays. The node used 3.2 of 4 cores, with a limit of 1 for decoding.

**Cause.** The CPU time and the memory of a request's values were estimated from its commas, and nested values need none. The recursive decoder also grew its stack with the depth.

**Fix.** Each `[` and `{` is charged like a comma. An argument that is nested deeper than 32 gets -32602 before it is decoded.
The limit of 150,000 values still counts only commas, because 5 MiB of outpoints would exceed it otherwise.

With the tester's script, all on three cores, the node uses 0.4 cores instead of 1.9.

**Cost.** An array or object is charged 0.5 µs and 160 bytes.

**Tests.** `TestNestedValuesAreCharged`, `TestArgumentAboveTheDepthLimitIsNotDecoded` and `FuzzExceedsDepth`.
