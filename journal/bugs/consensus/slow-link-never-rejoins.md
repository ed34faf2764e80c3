# A validator behind a link of 600 ms never closed its gap

**Found by** an independent model tester (catch-up).

**Symptom.** With a delay of 600 ms in each direction, a restarted validator stayed 50 blocks behind and `syncing`. It is now ready after 8 s.

**Cause.** A segment took longer than the first timeout of 1 s, and the retry made the first reply invalid. Meanwhile the validator dropped each new block that was 16 below its peers' height, because they could serve it. So each segment ended at a new gap. The three round trips of a request for an epoch's end also exceeded its timeout of 3 s.

**Fix.** A reply counts from every peer that was asked for the range. Up to 256 undelivered blocks wait for the segment below them, within the bytes of 64 full ones. A public request has 6 s.

**The only slow disk.** Another tester (core) found the same constant lag with syncs of 150 ms. At 500 ms a second cause remained: a node got a lease only within 1 s of its peers, although it keeps one up to 3.5 s behind. It now also gets one after it has been that near for 5 s.
At 300 ms the node then answers without a break.

**[Fixed later](slow-disks-replace-leaders.md).** At 500 ms it stayed 4 s behind, and seldom answered. Single blocks queue behind a slow delivery, and cost the later ones another round of syncs. A build that queues finalized blocks only when no delivery is incomplete stayed 2 to 3 s behind, and answered in 21 of 30 samples instead of 4. It was not kept at first, because the planted-bug tests had not completed on it.

**Elsewhere.** A full segment filled the receive queue while it was being verified, so the next one from that peer was dropped. One message may now always wait.

**Cost.** A validator that catches up holds those blocks in memory and in its log. A peer can queue one more message on each bulk channel.

**Tests.** `TestBlocksThatArriveDuringASegmentRequestAreDeliveredAfterIt`, `TestSyncerAcceptsALateReplyAndAvoidsItsSender`, `TestNodeWithASteadyLagGetsALeaseIfItWouldKeepOne`, `TestLargeMessageMayFollowOneThatIsBeingHandled`.
