# Queries of `pinchain lend` read one height from t+1 nodes

**Problem.** The [audit of RPC values](lend-rpc-values.md) left every printed value as one node's statement. So the first `--rpc` node chose a position, a balance or the verdict of `reconcile`, even beside three honest ones.
Each read also used the latest block, so one output could mix several states.

**Rule.** `Reader.NewSnapshot` selects a height, and each read at it needs t+1 equal results or equal refusals. Honest nodes agree only at a fixed height, so the two parts need each other.

| Height | Result |
|---|---|
| The lowest answer, or the (t+1)th highest | With only t+1 answers a liar selects an old state, which the honest nodes then confirm. |
| The highest answer | A liar names a future height, and every query fails. |
| The (t+1)th lowest (chosen) | It is at least the latest height of an honest node. With 2t+1 answers it is also at most that of one. With fewer, a liar can only make the query fail. |

Verified receipts would also protect against a single node, but a query has no key and must cost no gas.

**Cost.** Every read goes to all nodes. A query fails with one of two nodes down, and waits 5 s with one of three paused. Its reads must end within the nodes' state history, 100 s by default; `lend positions` took 54 s for a million deposits before this change, and was not measured again.
So the commands that scan external blocks open a second snapshot afterwards. That one only checks spends, against terms that never change.

**Elsewhere.** The token of `--contract`, the events of contract version 1, and the pin by which `reconcile` dates a payout were also one node's. They now need t+1 too.
Commands that sign already use verified receipts. The custodian's metrics still come from the node of the last round, and its alerts take the worst value of 5 minutes.
One node can still withhold epoch proofs from `reconcile`, and can hide the warning about an outdated contract, but not the version in `lend status`.

**Tests.** `TestOneNodeCannotChooseTheOutputOfAQuery` runs nine commands beside a node with an old state and an old, true or future height. `TestQueryReadsAtOneHeight`.
