# One late round of probes made a leader resign

**Found by** an independent model tester, who saw first leaders resign on loopback. A unit test confirmed this fault, but those resignations probably had [another cause](#first-leaders-still-resign).

**Symptom.** A leader handed its term over as if it were far from the others.

**Cause.** The round trip to a peer was a single sample after a start, and again whenever the shortest sample became 30 s old. A stall of 50 ms delays the probes of all peers together, and the decision needed no second measurement.

**Fix.** The round trip is the shortest of the last 30 samples, and a peer counts as far only from its third sample.

**Same mistake elsewhere.** The quorum's round trip and the outer peers come from the same estimate. A near peer already stayed near for 30 s after one short sample.

**Cost.** A first leader that really is far hands over up to 2 s later. A link that becomes slower counts as such after 30 s, instead of at most 30 s.

**Test.** `TestOnlyALastingDelayMakesAValidatorRemote`.

## First leaders still resign

On an overloaded host, the first of 4 leaders resigned in 3 of 8 starts before the fix, and in 2 of 8 after it. In the one such start with instrumented code, all round trips were under 3 ms, and the leader was neither far nor unfit.
It was still in [recovery](../../../docs/design/restarts.md), which the others had left. Such a leader may not vote yet, and resigns by design. That delayed the first block by 1.3 s.
