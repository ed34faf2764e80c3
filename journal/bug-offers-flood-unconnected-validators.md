# Unconnected validators flooded each other with offers

**Found by** the developers, while two reproducers of other bugs failed. It came with the [offers of an epoch's end](bug-restored-quorum-second-history.md), and was in no release.

**Symptom.** After a change of all four validators, no handshake passed the reproducers' Python proxy within its timeout. The machine had a load of 140.

**Cause.** A validator divided the rate of offers by its number of connections. At the start of an epoch it has none, so each offered to all others five times a second.
By calculation, each of 150 validators would then get 745 handshakes a second, and it admits 200 from unknown hosts.

**Fix.** The divisor is at least f+1, which bounds that at 30 a second. This changes nothing for 4 validators, whose 56 or more connections a second were too many only for the proxy.
A copy of the proxy that keeps Python's global lock while it looks for the dialer let the same change pass.

**Still open.** With the original proxy, one script passed 1 of 5 runs, and the other none of 4, of which two were stopped early. Each also failed on a quiet machine. Starting at most one offer to an address in 0.5 s did not help, and was not kept.
We have not shown that the offers alone cause this.

**Cost.** If fewer than f+1 current validators run, a restored one gets proportionally fewer offers. It still asks eight addresses itself.

**Test.** `TestUnconnectedValidatorOffersToASample`. No run with many validators has shown the flood.
