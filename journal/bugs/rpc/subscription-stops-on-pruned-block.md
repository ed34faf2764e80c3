# A subscription on a pruning node stayed open and silent

Found by an independent model tester (history). A subscription to superfinal logs delivered nothing once its next block was pruned.

**Cause.** `followChain` discarded every read error, and retried the same block.

**Fix.** A subscription or filter whose first block is unreadable is refused. A later error that is not retryable closes the WebSocket with its cause; the protocol cannot end one subscription. That covers a local failure and an oversized result too. Polling filters already returned the error.

**Cost.** The other subscriptions of that connection end too. A node that retains fewer blocks than the superfinal lag refuses such subscriptions.

**Test.** Both tests in `internal/node/rpc/subscriptions_test.go` failed without the fix. The tester's script passed once on the fixed programs, on 4 cores.
