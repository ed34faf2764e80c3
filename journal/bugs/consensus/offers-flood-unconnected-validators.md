# Unconnected validators flooded each other with offers

**Found by** the developers, while two reproducers of other bugs failed. It came with the [offers of an epoch's end](../history/restored-quorum-second-history.md), and was in no release.

**Symptom.** After a change of all four validators, no handshake passed the reproducers' Python proxy within its timeout. The machine had a load of 140.

**Cause.** Three loops dialed independently. That proxy searches the nodes' descriptors for each connection, so every waiting connection slows it further. It served about 50 a second on two cores.

| Loop | Before | Now |
|---|---|---|
| Offers of 4 unconnected validators to 7 addresses | 140 a second, or 47 while none is answered | 28 a second, at random phases |
| The same, once they are connected, to 4 former addresses | 40 a second | 16 |
| Links of 4 removed validators to 4 unreachable ones | 43 a second, as in `171c36d` | 21, because only one lane retries |
| Discovery | 2 a second for each node, also to an address that has not answered | No second connection to such an address |

Those rates are calculated. A copy of the proxy counted the connections by their ALPN name, in one run each:

| Programs | Public connections in the 3 s after the change | Longest wait in the proxy |
|---|---|---|
| `171c36d`, in the script's control | 31 | 2.4 s |
| Before the fix | 120, and the proxy then accepted fewer | 18.2 s |
| After it | 68 | 2.7 s |

**Fix.** A validator offers to an address at most once a second, and a started one waits 2 s. With up to 10 validators, one honest sender is then enough without any chance.
Larger sets sample, for 10 offers a second in total. They assume at least f+1 senders; otherwise each of 150 unconnected validators would get more handshakes than it admits.

**Failed attempts.** That assumption alone changes nothing for 4 validators: the scripts passed 1 of 5 and 0 of 4 runs. At most one offer to an address in 0.5 s, with both lanes retrying, did not help either.

**Rejected.** A backoff for offers. A proxy in front of a stopped node also closes or holds connections, and a restored node may start behind it at any time. So the rate is constant, and a proxy must sustain it.

**Cost.** A validator that is not current votes 2 s after its start instead of 1.5 s. After a failed dial, the second lane connects one handshake later.

**Tests.** `TestAddressGetsAtMostOneOfferASecondFromAValidator`, `TestDiscoverySkipsAnAddressWithAnOpenExchange`, `TestOnlyOneLaneRetriesAnUnreachablePeer` and `TestUnconnectedValidatorOffersToASample`.
Both scripts passed unchanged in 3 of 3 runs, on two or three cores.

**Later.** The constant rate still halted a network behind a slower proxy, so [offers now back off](../history/slow-proxy-halts-new-validators.md).
