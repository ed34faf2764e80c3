# A resend of an earlier epoch's transaction can time out (open)

**Found by** an independent model tester (clients).

**Symptom.** The Go client downloads every header from the transaction's block to the end of its epoch.

**Cause.** Retired keys can certify any block, so the client accepts their receipt only if parent hashes link its block to the epoch's end. A header commits to no earlier block but its parent.

**Partial fix.** Each attempt started again, so one that exceeded its timeout never succeeded. The check now descends from the epoch's end, and the verifier keeps every 1,000th hash. A retry continues at any node, and a later resend needs one page
(`TestResendOfAnEarlierEpochContinuesAnInterruptedDownload`).

**Options.** Without the check, retired keys could forge receipts. A short proof needs a commitment to earlier blocks, or a certificate of the current validators for an old one. Both change the protocol.

| Examined | Result |
|---|---|
| A proof of the block hash that the state keeps | The state root is an [LtHash](../../decisions/state-commitment.md), which has no proof of one key. |
| The hash of a distant ancestor in each header | Each 32-byte field has a documented use, or stock clients check it. It would not help with existing blocks. |
| A transaction that emits the old hash | The client has no key, and contracts see only 8,191 hashes. |
| The agreement of f+1 nodes | Replies are unsigned, and a `Client` has one node. |
| A new certificate of the current validators | Built, as follows. |

**Fix.** If over one page of headers remains, the client calls `pin_getRecertifiedReceiptProof`, and the node collects f+1 votes of the current validators for the block.

- The votes have their own domain, because any peer can collect a quorum of them, which must not make an anchor.
- A validator signs only a hash that its state records, or that its headers link to its head. The only evidence for a header below a gap may be a certificate of retired keys.
- The verifier's cache is keyed by the signers' epoch too. Otherwise a cached certificate of retired keys would validate a proof that names the current epoch.
- It is a separate method, because clients of `171c36d` would suspend the node for an invalid proof.

**Cost.** One signature of each validator for each requested block, for at most 5 blocks a second from each node.

**Later.** A follower [gets the certificate from an upstream](../rpc/follower-gets-no-new-certificate.md).

**Still open.** The client downloads the headers if the node gets no f+1 votes: while too few validators are reachable, for a pruned block from before rules version 3, or after 5 s in the [queue for the rate](../rpc/one-client-takes-all-recertifications.md).

**Tests.** `TestResendOfAnEarlierEpochDoesNotDownloadEveryLaterHeader` downloads no header with a new certificate. Its part without one is expected to fail.
`TestCachedAncestorCertificateProvesOnlyItsOwnEpoch` failed without the epoch in the key.
