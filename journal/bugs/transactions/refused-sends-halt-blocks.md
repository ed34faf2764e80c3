# Refused sends stopped blocks, and one validator's messages timed out every leader

**Found by** independent model testers, on four validators, and by a model's review.

| Attack | Result |
|---|---|
| Nine wallets fill each pool behind a nonce gap, and repeat one refused send 6,000 times a second | 11 to 20 blocks in 46 s, and no fee paid |
| A validator fills its quota with one key, and forwards 256 more transactions a second | 3 to 6 honest leaders timed out in 45 s |
| A validator forwards 60,000 transactions behind a gap, and 2,000 executable ones of the same key | The same |

**Causes.** To refuse one transaction, a full pool copied and ranked all entries of its sender. A proposal scanned them for each entry that it selected. Nothing limited the nonces that a peer could add.
All of that held the pool's mutex, for which consensus queued behind thousands of sends. A refusal for overload was not charged.

**Fix.**

- An entry's eviction rank follows from that of the previous nonce, and each quota keeps a heap. The sweep corrects the ranks once a second, in steps.
- An account's list has one element for each nonce, and variants hang off it. Peers may run 8,192 nonces ahead, and must offer the minimum base fee, so their senders need funds.
- An account records its highest late nonce, the list of its submissions and their total cost.
- Clients and peers each pass a gate before the mutex, and before the lock that applies blocks. Consensus also reads the leader's saturation without the receiver's lock.
- Every refusal is charged, and so is an accepted send that replaces or evicts another.

**The same mistake elsewhere.** Expiry removed entries from the middle of a list, which was quadratic. So were many skipped variants of one nonce. A replacement was compared with every variant. The pending nonce took a search for each nonce.
The first eviction after each block sorted a whole quota. A liar could also send a late transaction first, and evict it by filling its own quota: a relay now moves the charge to a witness with less weight.
[The table of paths](../../decisions/cost-of-pool-input.md) has what remains.

**Rejected.** A limit on the variants of a nonce: whichever one the leader drops, witnesses may be timing it. Charging each send before its validation: on four cores that would cap paid sends at about 3,000 a second.

**Cost.** A rank can be a second old, so a full pool may evict a transaction that has just become executable. A refusal before the sender's recovery now takes 35 µs of its client's share.
A client can no longer take over a peer's cheaper version of a nonce that it has replaced on the same node.

**After the fix** the first attack left 404 blocks in 41 s, and the other two 450 and 449 in 45 s. No leader fell, and no other user waited over 0.4 s.

**Tests.** `TestWorkOfEachOperationIsBoundedInAFullPool` compiles the pool with a step counter, fills every quota in five shapes, and bounds each operation. It fails on the old pool in every shape.
Also `TestRequestsQueueAtGatesThatConsensusDoesNotPass`, `TestSendThatIsRefusedForLoadOrThatDisplacesAnotherIsCharged`, `TestPeerCannotPoolWhatNoHonestOneHolds` and `TestLiarCannotEvictARelayThatItHasSentFirst`.
