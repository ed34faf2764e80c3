# The victim of a theft could not be migrated

**Found by.** An independent model tester.

**Symptom.** A theft made a position liquidatable, `migrate` refused its other deposit, and the stolen keys spent that too.

**Cause.** The contract refused every position that was liquidatable after the fee.

**Fix.** It refuses only a fee that makes a healthy position liquidatable.

**Elsewhere.** A fall of the price during the pause had the same effect, and has the same fix.

**Cost.** One more check of the position in each migration.

**Tests.** `TestRemainingDepositOfATheftsVictimIsMigratedDuringAPause`, and the migrations of the vault's fuzzer.
