# A follower falls behind beside rate-limited external peers

**Found by** an independent model tester (observer).

**How it showed.** Each of 3 peers delivered 2,000 bytes a second, and the chain needed 9,000. The follower refused all reads, and was 1,000 blocks behind after 120 s. With unreachable peers it stays current.

**Cause, by reading.** The stall timeout is twice the answer time of the fastest external peer, so steadily slow peers never stall, and the validators are not asked.

**Not attempted.** The node cannot distinguish slow peers from its own slow link without also requesting some bodies from validators, and a slow link must cause no repeated download. That needs a bounded probe of the validators.

**Since fixed** by [such a probe](../external-chain/peers-that-serve-too-little.md).
