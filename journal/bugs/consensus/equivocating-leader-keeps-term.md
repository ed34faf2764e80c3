# A leader with two signed proposals kept its term

**Found by** `TestHonestValidatorsTolerateEachLie`, which once waited 4 minutes for the end of a term of `twins`. Blocks and receipts continued.

**Cause.** All three honest validators logged the conflicting votes, but only two complained. A validator complained about a second proposal, but not about the leader's notarize vote for one, although both have the same signature.

**Fix.** The first proof of a validator's conflicting notarize votes causes a complaint if it leads that term.

**Test.** `TestFaultyLeaderCausesAComplaintAtOnce`.

## Further causes

The wait came back. With 4 validators, the term ends only if all three honest ones complain, and the test has just paused one of them. A loop of that case
on 2 saturated cores, with a pause of a further 1.5 s in every second term, left 6 of 14 terms running after 8 s. Reading the code found the first two causes, and traces of the paused validator the others.

| Cause | Fix | Test, which failed without it |
|---|---|---|
| A proof that arrived before the nullification that starts its term was dropped. | It counts when the term starts. | `TestInvalidProposalThatOvertakesTheStartOfItsTermCausesAComplaint` |
| After one proof against a validator, its conflicting votes were never checked again. | A leader's are checked until its term has a proof. | `TestLeaderWithEarlierEvidenceCausesAComplaintByItsVote` |
| The other twin's certificate arrived before its proposal. The leader was then unknown, so the proposal and the vote caused nothing. | A certificate for a block other than the first proposal is a proof, as f+1 votes are. | `TestFaultyLeaderCausesAComplaintAtOnce` |
| The losing twin proposed once, and then stayed silent. A validator that resumed 9 views later could see no conflict. | A leader resigns if a view above its last proposal is notarized. | `TestLeaderResignsOnceTheChainOfItsTwinIsLonger` |
| The second twin got its blocks only from segments, so it never learned that its key leads. | A segment's header names the leader too. | `TestLeaderResignsAfterASegmentOfItsTwin` |

With all five, 42 of 42 terms ended with the cause `invalid`, on 16 busy cores. In those, the paused validator always heard the losing twin first, which had left 3 of 4 terms running without the third and fifth fix.

**Failed.** Letting the losing twin extend the notarized block, so that the conflicts continue. It never fetched that block before the next one was notarized.

**Cost.** At most two further signature checks in a term. If validators expect different leaders, those that hold the other one's proposal now also complain after a certificate.
Proofs are still not forwarded, so a Byzantine leader that shows its second proposal to too few validators keeps its term while it meets the deadlines.
