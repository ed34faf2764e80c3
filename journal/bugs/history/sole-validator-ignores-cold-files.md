# A sole pruning validator did not use its cold files

**Found by** two independent model testers (consensus; proofs).

**Symptom.** Its cold files held every pruned payload, but after it lost its state it stayed at block 0.

**Cause.** A node adopted cold payloads only up to the height that validators showed as executed. That is 0 if none has its state. The check before a repair also read only the ends of a gap, and so missed a lost file between them.

**Failed.** Exiting on a pruning node, and recovering once pruning is turned off. The node then hung in the same way, so pruning was not the cause.

**Fix.** The height of the node's own payload log also bounds the adoption. The check reads every payload of the gap.

**Cost.** The replay starts after 16 s, and the check reads the pruned payloads once more.

**Test.** `TestPruningSoleValidatorRecomputesItsChainFromColdFiles`. No test covers the lost middle file.
