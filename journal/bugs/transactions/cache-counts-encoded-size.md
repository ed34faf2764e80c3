# The transaction cache counted encoded sizes

**Found by** an independent model tester (limits).

**Symptom.** Refused transactions of an unfunded sender, each with 4,600 empty EIP-7702 authorizations, left 430 MiB of live heap in a cache of 128 MiB.

**Cause.** The cache charged twice the encoded size. An empty authorization takes 27 bytes encoded and 136 decoded, and the decoder's slices have spare capacity. In a test, 25 MB of charges held 87 MB.

**Fix.** `EstimateTransactionBytes` adds the capacity of the authorization list, of the access list and of its keys.

**Same mistake elsewhere.** The caches of recent blocks and of blocks from peers use that estimate too. The pool's quotas count encoded KiB. There the gas cap of a transaction allows 670 authorizations, for which an entry takes about 8 times its weight instead of 2.

**Cost.** The caches hold fewer transactions with long lists.

**Test.** `TestTransactionCacheCountsTheDecodedSize` compares the charge with the live heap.
