# Open: a leader's costly payloads sometimes cause refusals

**Found by** `TestScenarioFailoverKeepsEveryPromise`, which passed at `f9e0997` and failed at `1c5a0d1` with 252 failed transactions. Every promise held. The test keeps no report, so their time is not known.

**Reproduction.** The scenario's last fault alone, `extreme_messages` and then `costly_payloads`, with 4 validators at 500 tx/s and up to nine networks on 32 cores. One of 30 runs had 28 failed transactions, refused for congestion during and after the costly term.
We have not shown that the test's failure has the same cause.

**Probable cause.** Transactions wait 2 to 5 s behind that leader, which `detectCongestion` takes for an overload. The node then admits only its recent throughput, which is near zero.

**Tried.** Without the throttle of bulk links, the waits were as long. `extreme_messages` alone delayed nothing by over 1 s. No fix was attempted, and the test is unchanged, so it can fail again.
