# The catch-up scenario's reorg did not always reach the pin

**Symptom.** `catchup.toml` failed in CI on a host that stole 30 to 40% of the CPU: its first reorg recorded no event. No promise failed.

**Cause.** The test was wrong. It removed 14 blocks of 250 ms from the tip, which reaches the pin only if the pin is under 2.75 s late. The second reorg had the same flaw: 24 blocks, 3 s after the stop.

**Fix.** The `reorg` fault has the key `from_pin_at`, which counts the depth from the pin of the last local block before that time. Both reorgs keep their `depth`, so each now removes more blocks than before,
and always the pin at which the validators stopped. No bound changed.

`failover.toml` says that its last lies need 4 cores for each validator, and its test reserved 1.5. It now reserves 4.
