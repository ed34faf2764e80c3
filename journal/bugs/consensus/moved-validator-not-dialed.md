# A validator that had moved to another address never became ready

**Found by** an independent model tester (operator tools).

**Symptom.** A validator restarted at a new address had links only to the validators with a higher index. With one more validator down, blocks stopped, and so the change that names the new address could not take effect.

**Cause.** Only the lower index of a pair dialed, at the address in the last change.

**Fix.** A validator that lacks such a link connects to its own listed address each second. Unless its own key answers there, it dials the lower indexes, which now accept that. If the old process still runs at that address, the new one does not compete for its links.

**Rejected.** Dialing in both directions at all times makes simultaneous links replace each other, and bypasses the benchmark's link proxy.

**Cost.** One handshake with itself each second while a lower index is down. A validator of the previous release refuses such a link.

**Changed test.** `TestHandshakeRefusesWrongIdentities` expected a higher index to be refused. That case now uses the server's own key.

**Test.** `TestMovedValidatorDialsTheLowerIndexesOnceItsOldProcessHasStopped`.
