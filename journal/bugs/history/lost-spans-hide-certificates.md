# Four spans without a certificate stopped the backfill of all lower ones

**Found by** a model's review of the code.

**Symptom.** A node never copied certificates that its peers stored, so the proofs of those blocks kept depending on other disks.

**Cause.** Each pass started at the highest uncovered span and ended after 4 failures. If no peer could supply or sign the highest 4, every pass failed on the same ones.

**Fix.** Each pass also requests every remaining range as a whole. A peer replies with its lowest certificate in the range, which splits it, and both parts are requested again.
A cursor that continues after the failures was not built: at 4 spans in 10 s, it would need 70 minutes to pass one lost day.

**Cost.** One more failed fetch every 10 s for each range that stays uncovered.

**Test.** `TestCertificatesBelowManyUnobtainableOnesAreCopied` failed without the fix.
