# A dead node or a late anchor prevented the resumption after a pruned gap

**Found by.** A model that reviewed an earlier fix. It was a known issue.

**Symptom.** After a long absence, the custodian and the signers paid nothing while one `--rpc` node was down. Anyone could also delay them by 18 Bitcoin blocks at a time, with the first anchor of an old block.

**Cause.** The resumption needed both of its safeguards in full: every node, and a link between all recent anchors.

**Fix.** It gives up one of the two, but never both: a node that is silent for the superfinal depth, or else anchors of pruned blocks that follow an anchor of a higher block. See the [decision](../../decisions/resume-after-pruned-gap.md).

**Cost.** With a dead node, payouts resume 9 Bitcoin blocks later. A dead node together with late anchors, or a node that answers and refuses, still needs the operator.

**Tests.** `TestResumptionWaitsForAnUnreachableNodeOnlyForTheSuperfinalDepth`, `TestLateAnchorOfAPrunedBlockDoesNotDelayTheResumption`.
