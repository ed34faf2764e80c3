# The custodian missed the coins of a new fee key, and sent needless children

**Found by** an independent model tester (incidents), with real processes.

**How it showed.** After a restart with another funded key, `fee_wallet_satoshis` was 0, and a payment that needed a child stayed unpaid. At 1 satoshi per virtual byte, each payment got a child at once, although the peer had accepted it.

**Cause.** The wallet of a new key started empty at the stored cursor. The payment's rate was compared with the peer's fee filter plus a tenth.

**Fix.** After each start the custodian asks each node for unspent outputs of the wallet that it lacks, and reads its own blocks from the oldest on. The filter itself decides whether a child is due, and the tenth only raises its fee.

**Also checked.** Taking the coins from the nodes would let a liar name a spent one, whose child no peer accepts. A rescan from the genesis pin would take hours on an old network. A payment just above a rounded filter that the peer still refuses gets its child after 3 blocks.

**Cost.** A few requests to each node after a start.

**Test.** `TestNewKeyFindsItsEarlierCoinsButNoSpentOne` and `TestPaymentAtTheFeeFilterGetsNoChildBeforeItIsDue` in `internal/lend/custodian`.
