# A slow proxy kept the new validators from ever connecting

**Found by** an independent model tester, whose scripts for two other bugs failed on a busy host.

**Symptom.** After a change of all four validators, no block followed, although every node ran and every address accepted connections.

**Cause.** A proxy works on a connection even after its client has timed out. [The earlier fix](../consensus/offers-flood-unconnected-validators.md) left the offers at a constant 28 a second, so the queue of a slower proxy grew without bound, and no handshake passed it within 10 s.
A copy of the scripts confirmed that. Its proxy admits a fixed number of connections a second, in the order of arrival, and counts them by their ALPN name. Each cell is one run.

| Script and proxy | Before | At most 2 open offers to an address | That, and a pause after unanswered offers | That pause in discovery too |
|---|---|---|---|---|
| Partition at the boundary, 20 a second | No block in 181 s. 24 of 26 connections a second were public requests, and the wait rose to 82 s. | | Blocks 5 s after the partition | 4 s, with a proxy that is slow from the change on |
| All replaced, 8 a second throughout | No block in 60 s; 29 public requests a second, and a wait of 177 s | No block in 60 s; 13 a second, and 50 s | No result: `submit` refused the change | |
| All replaced, 8 a second from the change on | No block in 60 s, with a wait of 10 s | | No block in 60 s | Blocks resumed |

The last row has a second cause. Discovery and dials each wait for their previous attempt, which bounds the queue, but dozens of such loops kept the wait above the 6 s of a public request. So the new validators never learned of their epoch.

**Fix.** A validator has at most two open offers to an address. After an exchange that an address accepted and left unanswered, offers and discovery pause for 4 to 32 s. A refused or unreachable address is retried as before.

The earlier fix rejected a backoff, because a restored node may start behind such a proxy and must get an offer before it votes. A node with restored files now votes only after a poll of the others or an operator's command, and it [answers only after a scan](../../decisions/ended-epochs.md).

**Cost.** A node behind a proxy that held its connections learns of a change from offers up to 38 s later. Its own discovery is not delayed. At 8 connections a second, blocks took most of a minute to resume.

**Test.** `TestOffersPauseAfterAnAddressHasLeftThemUnanswered`, which failed without the fix.
Both scripts also passed unchanged, in one run each on 4 shared cores.
