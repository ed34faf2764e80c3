# The first draft of the transaction path and of custody, and how it failed on paper

The draft called a block *cut* if a budget ran out, raised the base fee for every cut block, and excused a wait only by a cut block in which a fixed share of the work paid at least the transaction's tip.
An honest leader had to overfill its blocks. Admission refused whatever ranked behind a submission of 1 s, the pool gave half of a block to senders in turn, and the succession preferred well-placed leaders.
Custody had a delayed branch for recovery keys.

An independent model reviewer read it against the code, and ran nothing. The quoted repairs are unsimulated too. The design adopts them, with other numbers for its mechanisms. [memory] marks Bitcoin policy that was not confirmed.

## The transaction path

### 1. Critical: junk raises the base fee for free
An invalid entry uses 8,000 of the total budget, so 4,000 of them cut a block. The existing lie `junk_payloads` appends up to 16,384 after the honest transactions, keeps its term for 5 minutes, and would raise the fee 2^30 times, beyond even pinbench's cap of 1 ether for each gas.
Version 3 prevents this on purpose (`execution/budget.go`: "so that a leader cannot raise the base fee with them"). The same blocks would age submissions and satisfy Property 2.

### 2. Critical: "must overfill" breaks nonce chains
After an overfilled block, the leader does not know where the cut fell until it has executed it, 1 to 6 blocks later. Meanwhile its next entries for those senders have nonces that are too high (or too low, if it repeats them), so in T7 the ten bots' half is invalid in most blocks: throughput falls, and the blocks count against an honest leader.
Today's pool deliberately underfills (`computeReserve`). The 600 ms figure comes from the simulation of the lanes, in which cut entries stay in a deterministic backlog, which this design lacks.
Overfilling for any estimate also needs 4 MiB payloads: 30 MB, or 240 ms, for a relay, above the 150 ms limit. And the gas, count and byte limits end a block without cutting it.

Replace mechanism 3 (repairs 1 and 2):

> 3. **One definition of full.** Only paid work uses the budgets and the window. A block is *full* if it leaves less than half a cap of one of them, or no room for a largest transaction in its gas limit, which its header shows. So a leader need not overfill.
>    Every full block raises the base fee at the full rate. Invalid entries use a separate allowance in each block. Its end stops the block, and does not make it full. The restriction of delegated senders stays, because it keeps an honest leader within that allowance.
>    A payload's limit on bytes must fit the relays' links (about 1.5 MiB at 1 Gbit/s). Paid entries that reach that limit, or the one on their count, also make a block full.
>    Estimates only size a payload. A leader adds a late transaction whose wait is growing, whatever they say.

### 3. Critical: the sender half contradicts the duty rule, and estimates decide both
If the sender half runs first, one tipless transaction of 16.7 million serial work (224 ms) takes that block and leaves the next one empty, so the honest leader has no "fixed share" at the late transaction's tip. If the tip half runs first, bots with low estimates take the whole budget, and T7 fails.
Repairing this in the pool rebuilds `arrivalshare.go`, with its debts and size classes.

> 6. **Half of the work goes by tip, and half to senders in turn, and execution enforces it.** A payload has two lists. Execution takes the next entry from the list that has used less of the budget, and carries the difference over full blocks. Either list takes what the other leaves.
>    A leader puts a sender into one list of a payload. Turns are counted in executed work, including that in the tip list. This protects users from a few keys, not from many.

### 4. Critical: the duty rule's clock and share belong to the leader
Timestamps may advance by 1 ms a block for 10 s (`ordering/clock.go`), so a liar censors for 10 s with no wait and no rise of the fee, and its honest successor's first block is charged the 10 s. And "a share of its work" is met by one transfer in a block that a debt or a stale acknowledgement has cut, and is 0/0 in an empty block.
Also missing, each of them one of today's excuses: when a wait starts; nonce gaps, funds and the fee cap; a predecessor with a lower tip (`limitTip`); a leader that cannot know that a transaction has become valid; and decay, without which six imperfect blocks in a 2-minute overload depose an honest leader.
"All honest validators get the same result" is false, because each witness starts its own wait.
We found no voter-side limit on the rate of blocks, so the minimum accrual also lets a liar mint budget with fast blocks: up to 600 ms for each acknowledgement of about 250 ms.

> 4. **One duty rule, computed from executed blocks.** A block's *duration* is its elapsed time, limited to between one and two block intervals. Accrual, the base fee and waits all use it. Voters accept at most one block an interval, after a burst of five.
>    A witness starts a wait three heights above the highest that it knew when it relayed the transaction to this leader. The wait ends when the nonce is used. A block counts only if the transaction and its predecessors were valid and unrestricted from that block's acknowledged height on. Its tip is the lowest of theirs.
>    The wait is the sum of two counters, neither of which falls below zero. *Idle:* a block that is not full adds its duration, and a full one subtracts a quarter of its own. *Order:* a full block adds its work that paid less than the tip, and subtracts the rest.
>    Mechanism 6 keeps an honest leader's second counter within one transaction. A liar must pay the tip on half of the work and fill four blocks in five, which doubles the base fee at least every 25 s. Keep the witnesses and the threshold of reports.

The quarter is not free: from a half on, a liar could censor at a constant base fee.

### 5. Critical: admission contradicts the sender half
Before its sender is recovered, a candidate can be ranked only by its tip. In T7 the bots' submissions are soon 1 s old and outbid everyone, so every user is refused; one high tip behind a nonce gap does the same in any run of cut blocks.
A backlog of 5 s (T5), or of 2 s at half the capacity (T8), also drains through 1 s or more of cut blocks, which brings back today's "outage" exception. And a suggestion that follows the bots, who bid a multiple of it, explodes in seconds.

> 5. **Admission from the same signal.** An executable submission ages only during full blocks. Refuse a candidate if its sender's oldest submission is 1 s old. Refuse any other only if a submission with at least its tip, and with no waiting predecessor, is 2 s old. Only the second test precedes the recovery of the sender.
>    During full blocks the suggested tip is just above the lowest that the tip list executed, and at most the base fee.

### 6. High: f+1 acknowledgements let the fastest third set the pace
The cluster's VMs differ by 2x, so in an overload up to 100 validators lag without bound; with 49 liars that copy the first vote, the single fastest honest one sets the pace. The leader is then usually among the laggards, cannot check nonces, and resigns at 2 s, against Property 3 and T9.
A quorum instead would let one slow VM throttle the chain while 49 are down. Also, a duty "like a pin" allows 800 ms of staleness, where the simulation had 550, so a liar closes the window at about 55% of the rate.

Replace the second to fourth sentences of mechanism 2:

> So the fastest f+1 validators never have more than that, and one transaction, left to execute. The window does not protect slower ones: set the rates to what q validators sustain. A leader that stays more than a window behind the acknowledged height resigns.
> No voter delays a vote for execution. Including the latest acknowledgement is a duty, like a pin; within its deadline a liar can halve the capacity. The window is a limit of the epoch, and the state keeps the work of the blocks in it.

With 49 down or withholding, an acknowledgement takes about 400 to 600 ms, so the window closes only near full load. We found no problem for T3, the base fee or admission there.

### 7. High: preferring well-placed successors hands the liars the succession
Region b has exactly 49 validators, and the adversary chooses its 49 after reading the genesis file. If region b goes first, 49 lying leaders follow each other.
Also, no certificate says why a term ended, so "replaced for a fault" would be the successor's word.

> 7. **The succession has a memory.** The block that carries a seed also records, from the term numbers alone, the leaders whose terms ended early since the last seed. The latest f of them go behind the others. Timeouts double after min(10, f+1) distinct failed leaders, not after 3.
>    Only a planned change or a resignation prefers a well-placed successor, which the outgoing leader names. After any other end, the order is that of the seed.

### 8. High: nothing is specified for rules versions 2 and 3
Every rolling upgrade runs the new binary under the old rules, where payloads have no acknowledgement and no lists. If the old pool is deleted, those networks have no backpressure and no duty rule, and old voters still judge the new leader by the old thresholds.

> There is one pool. Below version 4, a leader applies the window to its own proposals, by its latest f+1 certificate and its estimates, and sends one list. A block is full by its header's remaining budget. Messages stay compatible with `dc017e0`.
> Only Property 1 is promised there, and a node alerts until version 4 is active. Test a rolling upgrade at the mission load.

### 9. Medium: the properties overstate
`eth_sendRawTransaction` has no channel for a later error, an entry node can crash, and a forwarded copy can execute after its eviction. `docs/limits.md` also says that lying entry nodes can depose an honest leader through the witnesses, which stay.

> 1. A transaction executes at most once. While its entry node runs, a waiting sender gets a receipt or an error. An error after forwarding says that the outcome is unknown.
> 2. A valid transaction at an honest entry node executes within a bounded time, or waits behind paid work with at least its tip while the base fee rises, or the leader loses its term.
> 3. An honest leader with timely links that executes at the network's rates is never replaced, whatever the load and whatever its predecessors left behind. Relays of unpaid transactions get a bounded share of its CPU time.

## Custody

### 10. High: the delayed branch cannot sign the fixed txid
A relative or absolute timelock needs another `nSequence` or `nLockTime`, both of which the txid covers (`PaymentEncoding.sol` fixes 0xfffffffd and 0). So every recovery reads as a theft, and cannot pay an open payout.
The delay is also at most 65,535 blocks (455 days; 36 hours at 2 s). After it the cold keys spend at once, unless a million deposits are migrated in each period, which is about 200 full blocks.

> - **Deposits need k of n signer keys, or m of r cold keys,** without a timelock: it would change the txid, and expire on old deposits. The cold quorum must be the harder one to steal.
>   The script is the Miniscript `and_v(v:sha256(H),or_d(multi(k,...),multi(m,...)))`, in which the preimage of H is today's account commitment. No key appears twice.

Today's `OP_DROP` is not Miniscript, and keys for each account need curve arithmetic. We did not run this script through a compiler.

### 11. High: nobody funds the child, and relay is unspecified
The payee pays the fee today; the design names neither the parent's fee nor the child's payer. Bitcoin Core relays packages of one parent and one child, so a crash with 11,000 liquidations needs 11,000 children with a confirmed coin each, and a version 2 parent with an open output can be pinned by a large cheap child.
btcd accepts at most version 2 by default (`server.go:3140`), and we found no package relay in it, so only a mock can test this.

> The transaction has version 3 (BIP 431) and a pay-to-anchor output of 240 satoshis. The payee's share pays for both that and a fee rate which the price feed posts, within the admin's bounds, so that it is normally mined alone.
> Anyone may add a child. The custodian does, from a fee wallet of confirmed coins with a spending limit, and serves `getdata` for the parent. A successor's payout waits until its migration is mined. Peers must be Bitcoin Core 28 or later, or btcd with `--relaynonstd`.

A nonzero parent fee avoids ephemeral dust, which needs a fee of 0 and a child for every payout. Version 28 is [memory]. Malleability is no problem: the only input is segwit, and the choice of signers changes only the witness.

### 12. High: the contract cannot always see `PAID` or a theft
The precompile has no "spent by", and forgets a txid 1,024 blocks after its last output is spent. An honest payout that nobody recorded in that time looks exactly like a theft.

> `PAID` means that this txid is visible at the pin, or that its recorded block is on the pinned chain. `STOLEN` means that the deposit is `RECENTLY_SPENT` while the txid is absent. Anyone may record either, and the custodian does. Otherwise a spent deposit is `UNPROVEN` until a Merkle proof.

### 13. High: a pause defeats the timelock
`requestRelease` is `whenNotPaused`, so a stolen admin key queues an upgrade, pauses and waits. Conversely, "no role acts at once" delays revoking a leaked key, and forcing the price in a crash of over 50%.

> - **No role gains power at once.** Upgrades, new keys, grants and parameters wait for a timelock that is longer than a release takes to be paid. Pausing, revoking, retiring a key, canceling a queued action and posting a price are immediate. A forced price needs both the admin and the price feed.
>   A pause blocks neither repayment nor a release from a position without debt. No role can revoke the last holder of a role that can cancel.

### 14. Medium: existing deployments, and stock signers
Existing deposits keep one key, and their open payouts already have signed versions, so deleting the registration brings B15 back. And a stock signer cannot verify a receipt.

> The upgrade is refused until every earlier payout is paid and 144 blocks deep, and its surplus is claimed. Earlier payouts keep their status. Old deposits keep their script, and get fixed payouts from one signer that holds the old key, until they are migrated.
> A signer is our program in front of a stock key store. `PayoutCreated` holds the txid, so that it needs one superfinal receipt and its own external peer.
