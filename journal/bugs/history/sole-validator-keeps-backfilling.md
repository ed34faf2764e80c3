# Lost certificates blocked every change of a sole validator

**Found by** a model's test of [new certificates for earlier epochs](../clients/resend-downloads-headers.md).

**Symptom.** A sole validator that had lost certificates of an earlier epoch stayed `backfilling`, so `pinchain network` never counted it as ready.

**Cause.** Certificates count as lost only after [a poll](lost-certificates-block-changes.md), and a poll without a validator's report had no result.

**Fix.** A sole validator counts its own report. Former validators still count as possible holders.

**Cost.** None.

**Test.** `TestCurrentValidatorsProveAReceiptWhoseCertificatesAreLost` timed out at its second change without the fix.
