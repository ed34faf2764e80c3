# Another validator's proposal made a correct leader `invalid`

**Found by** a model developer, by reading. Tests of the state machine confirmed it. It was not reproduced on real processes.

**Symptom.** A validator complained about a correct leader with the cause `invalid`.

**Cause.** A validator that has not yet seen the finalization of a new seed expects another leader, and admits its proposal. The machine recorded only the term of an invalid proposal, not its signer.
So two proposals of the formerly expected leader counted against the real one. One proposal of each of them counted as an equivocation too, which needs no faulty validator.

**Fix.** The term is recorded for the signer, and causes a complaint only if no other validator is known to lead it. Two proposals conflict only if they have one signer.
Votes or a certificate for a block other than the first proposal prove nothing if its header, also a deferred one, names another leader.

**Cost.** A term with two leaders and no quorum for either ends by a timeout, up to 500 ms later than before.

**What remains.** If f+1 votes for the other leader's block overtake its proposal, the cause is still `invalid`. A vote does not name the leader, and waiting for the header would let
a leader with two proposals keep its term: see [that bug](equivocating-leader-keeps-term.md).

**Test.** `TestProposalOfAFormerlyExpectedLeaderDoesNotMakeTheLeaderInvalid`, whose three cases failed without the fix. The remaining case is `TestVotesThatOvertakeTheProposalOfAnotherLeaderProveNoEquivocation`, an expected failure.
