# All logs of a verified receipt had index 0

**Found by** a model reviewer, by reading.

**How it showed.** Code that keys events by block and index merged them.

**Cause.** A proof cannot show the index, and the verifier used zero in its place.

**Fix.** The substitute encodes the transaction's index and the position in the receipt. It is unique and ascending, and no real index equals it.

**Rejected.** The position in the receipt alone, or one impossible value: both still collide.

**Test.** `TestEveryIndexVerifiesToItsReceipt` expects the substitute.
