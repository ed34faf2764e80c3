# A lying node made its hash log grow without end

**Found by** an independent model tester (custodian).

**Symptom.** The custodian's file for that node grew by about 2 GB a day. The files of URLs that were no longer configured were never deleted.

**Cause.** Before the first accepted anchor, a log starts at any height that the node calls its first. No anchor ever contradicts a log far above the chain.

**Fix.** A log that starts above the last anchor is not extended, and the node's first usable page replaces it. It is not deleted, because the anchors soon reach the start of an honest node's log.
The file of a former URL is deleted once it has neither the last anchor that is 256 external blocks deep nor a later one. We rejected deleting it at the start: after a mistyped `--rpc` during a split, the only link between two anchors would be lost.

**Limit.** Only an anchor exposes false headers, so until the next one a liar's file can still grow by 16 pages in each of its rounds.

**Tests.** `TestHashLogThatStartsAboveEveryAnchorStopsGrowing` and `TestHashLogOfAFormerURLIsDeletedOnceALaterAnchorIsDeep`.
