# One lying node sent a surplus to a retired key

**Found by** an independent model tester (lending).

**How it showed.** One of two nodes replaced `surplusScript` in `getPayout`. The custodian paid 1.45 coin to an address of a retired key.

**Cause.** No event has the surplus's key version, the deposit's key version or the last 4 bytes of the txid, so the custodian took them from an unverified view.

**Fix.** Before its first payment of a payout, the custodian has the contract's list emitted in a transaction, and takes these terms from the verified receipt. A node's view now gives only the status.
A new event was rejected, because existing deployments and their open payouts lack it.

**Also checked.** Every other RPC value of the custodian: see [the audit](../../decisions/rpc-values-in-clients.md).

**Cost.** One local transaction for up to 64 payouts, again after a restart, and its latency. A custodian without gas no longer pays. The state file is unchanged.

**Test.** ~~`TestLyingNodeCannotSelectTheKeyOfASurplus`~~ in `internal/lend/custodian` fails without the fix.

**Current tests.** `TestFalseTermsOfALyingNodeDoNotReachThePayment`.
