# Full blocks did not count as full with a low gas limit or a long interval

Found by an independent model tester (execution). With `limits.gas` at 30 million, honest leaders were replaced behind full blocks. There, and with a block interval of 500 ms, the base fee never rose.

**Cause.** The base fee compared paid work with what accrues in the elapsed time, which a block cannot use beyond the caps or its gas limit. The pool ignored gas too.

**Fix.** Under rules version 3, `ComputeUsedMicroseconds` also takes the block's share of the caps and of the gas limit. The base fee, `eth_feeHistory` and the suggested tip use it.
The pool estimates gas like work. A block counts as full for a waiting transaction if those with at least its tip left no room for its declared gas or its bytes: a low `limits.transaction_bytes` had the same fault.

**Cost.** A full block after an outage raises the base fee by up to 15%, where it fell. A leader that proposes less often than every 200 ms raises it with less work.

**Test.** `TestBaseFeeFollowsTheShareOfABlockAtAnyIntervalAndGasLimit`, ~~`TestBlocksAtALowGasLimitCountAsFull`~~ and ~~`TestBlocksWithoutRoomForAnotherTransactionCauseNoComplaint`~~.

**Current tests.** `TestLowGasLimitYieldsFullBlocks` and `TestBlockWithoutRoomForALargeTransactionIsFullForIt`. The pool [was rebuilt](../../decisions/transaction-pool.md).
