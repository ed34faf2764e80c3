# A follower's latest block fell at the start of an epoch

**Found by** an independent model tester (history).

**Symptom.** After a change, `eth_blockNumber` and the pin of a follower moved backward, and a block that it had shown was `null`.

**Cause.** Each epoch's follower asked for a certificate from height 1 on, and published the reply of a slower upstream. A lying one could have chosen any old block.

**Fix.** It asks from above its certified height, and the decoder refuses anything lower. The validators' path already compared the heights. There is no cost.

**Test.** `TestNewFollowerKeepsItsCertifiedHeightAndStopsLagging`.
