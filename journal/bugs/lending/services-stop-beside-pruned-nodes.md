# Payouts stopped after a long absence beside pruned nodes

**Found by** an independent model reviewer, by reading.

**How it showed.** A custodian or signer that lost its state, or was stopped for longer than its nodes keep headers, paid nothing until an operator gave it an archive node or `--trusted-block`.

**Cause.** It accepted an anchor only with the headers that link it to the last accepted one.

**Fix.** It resumes at a recent anchor, if every node has pruned the gap and links all anchors of the last 18 Bitcoin blocks. [The decision](../../decisions/resume-after-pruned-gap.md) has the reasons.

**Also checked.** Ends of epochs inside the gap are still followed from their end anchors, so retired keys gain nothing. The first version also forgot the skipped anchors, so an overdue payout looked new: an end-to-end test showed that. `pinchain verify` keeps the strict rule.

**Cost.** A dead node among `--rpc` prevents the resumption, and the health check names it.

**Test.** `TestServicesResumeAfterALongAbsenceBesidePrunedNodes` and `TestNoResumptionWithoutEveryNodeOrBesideASecondHistory` in `internal/lend/custodian`.
