# A node refused a light load as an overload during an outage

Found by `chaos.toml` with 16 validators, which failed twice with 58 and 37 refusals. In the second run they all fell in one block gap of 3 s.
`171c36d` failed likewise in its one run, beside a build. A build with the pool of `171c36d` passed its one run. So the cause is not isolated.

**Cause, by reading.** A congestion that holds when blocks stop renews itself, because submissions keep waiting. Its limit is the recent throughput, which is then zero.

**Fix.** That limit does not apply while no block has been finalized for 750 ms.

**Cost.** In an outage during a real overload, each node admits up to 1 s of the network's capacity.

**Test.** `TestOutageAfterAShortCongestionCausesNoRefusal`.
