# A signature with a high S blocked a payout for good

**Found by** an independent model tester (lending), by reading.

**How it showed.** In a test, a valid signature with a high S got `ErrInvalidSignature`. A deterministic signer repeats it at every attempt, because the fee rises only after a send.

**Cause.** The custodian checked the signer's bytes against the relay rules, which require a low S.

**Fix.** It parses the signature, and encodes it with the low S.

**Also checked.** The hash type is the only other choice of a signer, and must stay refused.

**Cost.** None.

**Test.** `TestSignatureWithAHighSIsNormalized` in `internal/lend/custodian` fails without the fix.
