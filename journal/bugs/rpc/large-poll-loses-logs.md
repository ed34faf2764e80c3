# Stock viem lost logs without an error

**Found by** an independent model tester.

**How it showed.** `watchEvent` received 27,600 of 120,000 logs from a node, and 14,400 through the portal.

**Cause.** A poll returned up to 32 MiB and advanced its filter. viem discards a reply above 10 MiB and the portal one above 4 MiB, and viem then polls again.

**Fix.** The polls of one batch together return at most 10 MB, and the portal passes what viem accepts. A block that does not fit is left to the next poll, and is split only if it does not fit alone.

**Elsewhere.** A subscription sends each log in its own message. `eth_getLogs` has no cursor, so a refused reply is a visible error.

**First attempt.** A limit of 3.5 MB, below the portal's old one, lost nothing, but viem then received only 1,200 logs a second and fell minutes behind.

**What remains.** The protocol has no acknowledgement, so a reply that the network loses is lost, as in go-ethereum.

**Cost.** A client that polls every 4 s receives at most 2.5 MB of logs a second, and falls behind beyond that.

**Test.** `TestPollsOfABatchStayBelowTheReplyLimitsOfClientsAndLoseNoLog` fails with the old limit. `TestCursorResumesAfterItsByteLimitAndAfterAnError` expects the same replies as before, for the new meaning of the limit.
