# On a slow link, a follower with four upstreams did not catch up

**Found by** an independent model tester (core).

**Symptom.** A follower had missed 3.2 MB, and had a link of 1 Mbit/s. With one upstream it answered after 34 to 42 s. With four it was still `syncing` after 180 s and 22 MB.

| Cause | Fix |
|---|---|
| The four hedged copies of a reply shared the link, so all exceeded the timeout of 30 s. | While responses are arriving on n links, a request on one of them has n timeouts, and at most 8. A silent peer or a single slow one gains no time. |
| The hedge delay rose only after 5 valid replies. | After one fetch for which most validators were slow, an arriving reply defers the hedge for three times that latency. Such a reply does not restore its sender's rank, so the others are measured again. |

The follower now answers after 121 s and 14.8 MB (one run).

**Rejected.** Deferring the hedge for every arriving reply lets one faulty validator delay a fetch by 30 s.

**Cost.** The first large reply still arrives from every upstream, and a retest duplicates one, because the protocol cannot cancel a response. Several faulty peers that transfer slowly can hold a request for up to 240 s if no other peer has the data.

**Tests.** `TestRequestTimeoutGrowsWithTheResponsesThatShareTheBandwidth` and `TestArrivingReplyDefersTheHedgeOnlyWhileMostValidatorsAreSlow`.
