# A sender with a nonce gap evaded admission

**Found by** a model, in simulated bots whose nonces were at two entry nodes after a failure.

**Cause.** Only executable submissions aged, so a node never refused a sender whose lower nonce it lacked. In an overload, a bot behind a load balancer could add 4,096 transactions, and all went to the leader.

**Fix.** Blocked submissions have an age of their own, which starts the usual refusals of their sender. It refuses nobody else and shows no overload, because one transaction behind a gap costs nothing. The missing nonce is still admitted.

**Test.** `TestSenderBehindANonceGapIsRefusedInAnOverloadButShowsNone`.
