# An honest validator on a replaced disk was reported as an equivocator

**Found by** the documents' own caveat; reproduced by an independent model tester (core).

**Symptom.** A validator voted to nullify a term that the majority continued, lost its disk, recovered, and voted to finalize in that term. A peer that had kept the first vote reported the pair.

**Cause.** The evidence rule called every such pair a proof, although the recovery permits some.

**Fix.** A lost nullify vote starts at most at H+6, and the validator votes again from H+11. So the pair is evidence only if the finalize vote is among the first 5 nullified views. The rule reads only the two votes. A check against the observer's finalizations was rejected, because a vote can arrive before them.

**Elsewhere.** Two notarize or two finalize votes in one view cannot follow a recovery in an advancing network.

**Cost.** A faulty validator whose only conflicting finalize votes are 5 or more views into its nullify vote is not reported. Stored evidence stays.

**Test.** `TestFinalizeVoteThatARecoveryExplainsIsNoEvidence`.
