# A resend of an earlier epoch's transaction can time out (open)

**Found by** an independent model tester (clients).

**Symptom.** The Go client downloads every header from the transaction's block to the end of its epoch.

**Cause.** Retired keys can certify any block, so the client accepts their receipt only if parent hashes link its block to the epoch's end. A header commits to no earlier block but its parent.

**Partial fix.** Each attempt started again, so one that exceeded its timeout never succeeded. The check now descends from the epoch's end, and the verifier keeps every 1,000th hash. A retry continues at any node, and a later resend needs one page
(`TestResendOfAnEarlierEpochContinuesAnInterruptedDownload`).

**Still open.** The first check downloads every header. Without the check, retired keys could forge receipts. A short proof needs a commitment to earlier blocks, or a certificate of the current validators for an old one. Both change the protocol.

| Examined | Result |
|---|---|
| A proof of the block hash that the state keeps | The state root is an [LtHash](state-commitment.md), which has no proof of one key. |
| The hash of a distant ancestor in each header | Each 32-byte field has a documented use, or stock clients check it. It would not help with existing blocks. |
| A transaction that emits the old hash | The client has no key, and contracts see only 8,191 hashes. |
| The agreement of f+1 nodes | Replies are unsigned, and a `Client` has one node. |
| A new certificate of the current validators | Sound, but a client's request would then start a signing round among all validators. Not built. |

**Test.** `TestResendOfAnEarlierEpochDoesNotDownloadEveryLaterHeader` is expected to fail.
