# The checker reported forged receipts shortly before their lie began

**Found by** a run of `epochs.toml` on 10 machines. The checker was then relaxed by 200 ms, also on one machine.

**Symptom.** Generators recorded invalid receipt proofs from validators 52 to 77 ms before the recorded start of their lie.

**Cause, by reading.** The injector takes the start time before it switches the lie on, so on one clock no forged receipt can precede it. The two times came from different machines,
and `pinbench` admits hosts whose clocks differ by up to 500 ms. The offsets of that run were not measured, and it cannot be repeated on one machine.

**Fix.** The checker has no tolerance again. Only a run on several hosts records the start of a lie 200 ms early, which there also excuses reads in that time. Correcting every time by a measured offset was not tried, for lack of machines to test it on.

**Test.** The case "invalid proof just before a lie" of `TestAgreement`, which fails with the tolerance. CI's scenarios run with the strict rule.
