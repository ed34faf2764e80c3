# A witness version 1 address was paid as version 0

**Found by.** An independent model tester (lending).

**Symptom.** A release to a valid BIP 350 address with a 20-byte program ordered a payout to another address.

**Cause.** btcd's `DecodeAddress` returns P2WPKH for every program of 20 bytes.

**Fix.** `ParseExternalAddress` requires that the result encodes to its input.

**Elsewhere.** `release`, `liquidate` and `find` share that function.

**Cost.** A hex public key is no longer taken for an address.

**Tests.** `TestReleaseRefusesAnAddressThatDecodesToAnother`.
