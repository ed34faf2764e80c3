# One lying node exhausted a `MultiClient`'s memory

**Found by** an independent model tester.

**How it showed.** A node that answered each send with an endless compressed body took the client past 8 GiB.

**Cause.** The limit of 256 MiB applied to each reply, and the transport accepted compression.

**Fix.** All open HTTP replies of a client share that limit, apart from the first 32 KiB of each. Compression is off.

**Elsewhere.** A WebSocket has one open message at a time.

**Cost.** Concurrent honest replies of over 256 MiB in all get a retryable error.

**Test.** `TestOpenRepliesOfANodeShareOneLimit` fails with a limit for each reply.
