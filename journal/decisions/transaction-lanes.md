# Transaction lanes: designed and simulated, but not chosen

## Problem

The leader validates and ranks a pool, and voters time its inclusion with excuses for overload. Honest leaders lose their terms in an overload, and each repair added a threshold.
The first candidate gave each validator a lane of signed batches with a fixed credit, let execution choose the order, and returned cut transactions to their entry nodes.
An independent model reviewer broke it in seven simulated cases, and repaired it as below.

## Decision

The repaired design adds about as much code as it deletes, keeps a pool for overflow, and lets any wallet set lanes against each other (section 11). On 150 machines the pool handled
uneven entry and censoring leaders well, and failed for lack of backpressure. So the pool stays, and takes the parts that stand alone: the acknowledged height, the accrual of the budget and the succession.
The lanes' advantage remains: a leader cannot buy an excuse for omitting a transaction. The two have not yet run in the same simulator.

Evidence: [S] simulated in a stand-alone model, [C] computed from the journal, [R] reasoned only. Nothing ran on real nodes. The load simulation omits CPU contention, leader changes, witnesses, identical duplicates and EIP-7702. Its candidate has no per-lane work share. Runs that change one parameter, and the stronger drains, used one seed.

## 1. What breaks in the candidate

Worst of three seeds [S], with 1 MiB payloads, 3,000 tx/s and the entry policy of section 5. Times are p99; percentages are failed transactions. "Slow" machines take 1.4 times the budget's time.

|Case|Candidate|This design|
|---|---|---|
|Healthy; one node has 80%|384; 371 ms|the same|
|Burst of 3,000/s at an idle node|65%|389 ms|
|Each nonce at a random node|31%|386 ms|
|A wallet sends each lane another version of a nonce|54%|566 ms|
|49 lanes of unpaid entries|1.2 MB/s stored, indefinitely|13 MB once, then 0.16 MB/s; 414 ms|
|49 costly lanes, slow machines|14 s, 40%|1.2 s|
|2x overload: throughput; unpaid bytes; high tips|91%; 4.4 MB/s; 821 ms|100%; 0.3 MB/s; 632 ms|
|The same on slow machines: high tips|8.4 s|1.3 s|
|Leader releases batches in bursts, just under D|3.1 s|970 ms|

Payloads of 4 MiB absorb the burst and the versions, but store up to 14 MB/s unpaid and halve the throughput in an overload. Also [R]:

- Credits cannot both fit one payload and admit a 128 KiB transaction in every lane.
- A leader can copy delayed transactions into its own lane, and take their credit.
- A leader can freeze timestamps for 10 s (`ordering/clock.go`), so that no budget accrues.
- A per-lane work share gives liars a third of it without tips, and is smaller than one audit.

## 2. Batches and payloads

A **batch** is an Ed25519 signature over genesis, epoch, lane, sequence number, size, transaction hashes and hints. An entry's size is max(bytes, 256) + 96, plus 1 KiB for each authorization. A batch holds 32 KiB, or one larger transaction. A lane sends once a block, timed to reach the leader 10 ms before the proposal. It needs no fsync.

A payload adds each lane's next sequence number and cumulative bytes, and an **acknowledged height**. The proof of that height is an f+1 checkpoint certificate, the header, and the credit limits to which the header commits. Collectors send it to the leader. Proofs and lane signatures travel like today's hints, and are not stored.

A payload is valid if signatures verify, sequence numbers are consecutive, the acknowledged height does not fall, no lane exceeds its limit, and the size is at most 1 MiB plus one batch. Voting still needs no execution.

**Selection.** The leader first takes one batch of lane `height mod n`. It then repeatedly takes the in-credit batch that leaves its lane with the smallest signed total in this payload, until the payload reaches 1 MiB and is *full*.

**Duplicates.** A transaction already in this payload or the last 32 appears as its hash, and counts 32 bytes toward fullness and credit. A voter that holds those payloads refuses a violation either way. Execution skips one without a penalty.

**Equivocation** is safe, because the chain picks one version. The leader must keep the *smallest* version of each number. Keeping the first gave 31% false reports; the smallest gave none in 1.2 million checks [S]. Two versions are broadcast as proof, and nobody witnesses that lane for 10 minutes.

**Leader change.** Lanes resend their unfinalized batches, and the new leader continues from the parent's numbers. It validates no backlog. A restarted lane waits 2 s, and continues from the chain.

## 3. Credit is a flow-control window

Execution keeps two numbers for each lane: `limit = settled + window`. An entry settles when it leaves the backlog.

|Event|Window|
|---|---|
|Start of an epoch|256 KiB, the base|
|Entry paid|plus its size, up to 2 MiB|
|Entry removed for capacity from a cut block|unchanged|
|Any other unpaid entry|minus its size|
|Each block, above the base|loses 1/16 of the excess|
|Each block, below it|gains 48 KiB / n|

A paying lane doubles its window with each acknowledgement. Windows may sum to more than a payload.

## 4. Execution

Ordered entries join a **deterministic backlog**: the unexecuted entries of the last 32 payloads. The header commits to their bitmap. Intake costs 8,000 work, which counts toward the transaction's own.

- The order is by effective tip, then older payload, then lane from `height mod n`. A transaction waits for its sender's lower nonces, in any lane. Every fifth block takes the oldest first.
- A block is *cut* if its budget ends first. Each lane then keeps its best entries up to three quarters of its window. The entry node reports the removed ones with -32005.
- The budget accrues for max(elapsed time, block interval).
- **Backpressure:** all blocks above the acknowledged height share 600 ms of budget. Slow execution closes this limit and the windows. Blocks continue, and nobody is blamed. With 400 ms, a delaying leader cut 7,000 tx/s to 4,800; with 1,000 ms, costly lanes caused a p99 of 1.8 s [S].
- The base fee keeps its formula. A cut block counts as full use, and paid payload bytes count as a resource.

The leader cannot choose the order. It still sees transactions first, and can outbid one with a burned tip, or delay it and go ahead.

## 5. Entry policy

These rules are local, and never cause blame.

1. Validate as today. Estimate the wait as the backlog's entries with at least this tip, times the recent mean work. Refuse a share of senders that rises from none at 300 ms to all at 700 ms. Suggest the lowest tip that waits under 300 ms.
2. Sign the highest tips first, and refuse what stays unsigned for 1 s. Sign nothing while the last payload was full and omitted an own batch.
3. Use the own lane while 224 KiB of credit remain. Otherwise forward to the sender's **home**: first the leader, then validator `hash(sender, k) mod n` for k = 1, 2, and so on. Move on after a refusal. After 500 ms without ordering, also avoid that home for the term.
4. A home admits as for a follower, and may use the reserved 224 KiB. Versions of a nonce meet there, and one survives. The last 96 KiB are for transactions up to 1 KiB.
5. As a home, the leader holds back a sender that has an unexecuted entry or authorization in another lane.
6. EIP-7702 senders never use the reserve. One sender may have half a second of estimated work pending.

So the leader validates only overflow: none when healthy, and 2 to 22% in a 2x overload [S]. Without homes, 13% failed beside nonce versions.

## 6. One duty rule

A payload **skips** a lane's next in-credit batch if it omits it and any of these holds:

- The payload is not full.
- The lane is `height mod n`, and got nothing.
- Another lane got more than this one would have, apart from the rotating first batch.

This test reads only the payload and the batch. A pin, change or acknowledgement is skipped if the payload lacks it; an anchor, if execution shows that. Those four are pushed to the leader after 150 ms, as pins are today.

**A validator reports the leader if it sent an item, and a payload that arrived D later skips it.** D is 400 ms, plus 8n ns for each byte that it then had outstanding. That allowance is its fair share of the leader's link, so other senders cannot shorten it. The payload must be three heights above the highest known when sending. Keep the allowances for slow disks and long intervals.

Reports are broadcast, and last 10 s. At today's threshold of 67, everyone complains.

After 300 ms a lane also sends its first 256 KiB of unordered batches to 8 **witnesses** in each block. They are consecutive in an epoch permutation, from `lane + 8 * height`. A witness accepts only its assigned lanes, checks signature, sequence and credit, relays once a block, and applies the same rule.

- A leader that delays everything beyond D falls to the lanes' own reports.
- Just under D, it causes a p99 of 0.8 to 1.0 s, or 1.2 s and 0.4% failures at 7,000 tx/s [S].
- It can single out 66 lanes. They reach an effective witness within 2 further blocks at p99, and always within 14 [S]. Their p99 is about 1.4 s [C].
- Framing needs 18 honest reports. Honest selection skips nothing that it has received, so 49 lanes cannot cause them.

**Succession.** Double timeouts after each min(10, f+1) distinct failed leaders, in place of 3 and 12. Add the measured quorum round trip beyond 150 ms. Ten liars in a row then stop blocks for 7.0 s instead of 10.5 s. After two liars, a gap over 5 s has probability 0.08% instead of 0.9% [C]. Reputation cannot identify liars that behave until the onset. A leader resigns when syncing, but no longer for execution lag.

## 7. Costs and latency

For each validator and second [C]. A light transaction is assumed to have 230 bytes.

||3,000 mission|20,000 light|
|---|---|---|
|Messages, each way|1,065|1,065|
|Batches received by the leader (today 2,100)|1,300|1,500|
|MB, each way|4.7|16|
|A relay's upload for one block|11 ms|38 ms|
|Ed25519 checks, measured at 57 µs|1,300|1,500|
|Batched transaction signatures|3,000|20,000|
|BLS signatures; checks|30; about 45|the same|
|Execution cores|0.8|2.1|

Today's budget admits 16,500 light or 9,000 mission tx/s. At 20,000, the mission mix needs 4.9 cores, and the light mix 80 to 94% of the applying goroutine. With 1.5 times the budget, lanes carried 20,000 light tx/s without refusals, also with one hot node [S].

p50 / p99 in ms [S], with an assumed 8 ms for each processing step in the last two columns:

|Leader, interval|Links only|3,000|20,000|
|---|---|---|---|
|a, 100 ms|126 / 288|194 / 357|245 / 397|
|b, 100 ms|149 / 249|217 / 317|251 / 365|
|b, 50 ms|116 / 201|180 / 265|191 / 276|

The VMs measured 406 ms at 3,000. **A p99 near 300 ms needs a leader in region b, and probably 50 ms blocks**, which cost 0.35 cores more. Extend the resignation of remote leaders to the round trip to the farthest large group.

Four validators work unchanged, with a threshold of 3. With 300, the leader receives up to 3,000 batches a second. With 1,000, it receives 8,600, and each validator sends 3,900 messages. That needs longer batch intervals and a cap on relays.

## 8. Rejected options

|Option|Reason|
|---|---|
|Inclusion lists as a voting rule (FOCIL)|16 lists of 8 KiB guarantee at most 2,100 mission tx/s, so a liar throttles the rest. 49 liars and 2 voters stop an honest leader. The pool stays.|
|Availability certificates (Autobahn, Narwhal, Quorum Store, Sei Giga)|p99 rises 110 ms at 3,000 tx/s [S].|
|Direct or regional broadcast (Raptr)|Saves 8 to 30 ms [S]. Direct costs 1,490 more messages a second, and a hot node 220 MB/s. Regional relays that lie need a recovery path.|
|Results on finalize votes (Zaptos)|p99 falls 11 to 14 ms at 3,000, and rises 12 to 22 ms at 20,000 [S]. Slow execution would cause timeouts.|
|One voting round (Minimmit, Alpenglow)|Needs 80% of the votes, so it waits for region c. Minimmit tolerates only 29 liars.|
|Concurrent proposers (Constellation)|An attestation round in every block, for a shorter censorship bound.|
|Bonds (Vryx), reserve balance (Monad)|They close risk 1, but change what accounts may spend.|
|Returning cut transactions|32% fail under a bursting leader at 7,000 tx/s [S]. Sui also defers instead.|

We read search excerpts, not whole papers, and found nothing on Multimmit.

## 9. Migration and deletion

1. Ship a binary with both paths. Build the backlog first: snapshots and pruning must keep 32 payloads, and receipts must refer to earlier ones.
2. Activate version 4 by an epoch change, which also makes the block interval and the work rate epoch limits. Each boundary resets lanes and backlog, and entry nodes resend.
3. One release later, delete most of `mempool/{arrivalshare,backlog,candidates,capacity,emptyheights,late,progress,quota,rank,selection,slowblocks,waits,witness}.go`, `ordering/backlog.go` and `ErrBacklog`: about 1,900 lines. Keep version 3 execution for replay. We guess that as many lines are added.

## 10. Invariants to test

- With timely links, no load, execution speed or behavior of f lanes causes an honest report. Charge CPU time for messages in the simulator.
- Honest selection never skips, for any versions and duplicates.
- An honest in-credit batch is ordered, or waits behind full and fair payloads, or the term ends.
- Each sequence number is ordered once, across terms and restarts.
- Work above the acknowledged height stays within 600 ms, plus intake and one transaction.
- Outside cut blocks, a lane's unpaid bytes stay within base, refill and paid bytes.
- Replay and snapshots reproduce the backlog and windows.
- Frozen timestamps do not lower a block's budget.

## 11. Remaining risks

1. **A lying leader can exhaust honest credit without blame, using wallets that it drains after admission.** With 49 liars, 100 drains a second failed 1% of transactions, and 500 failed 19% [S]. Under an honest leader none failed, assuming that rule 5 catches them. Only a fee reserve closes this. Wallets alone can also store about 1.9 MB/s unpaid, and starve delegated senders.
2. A lying leader can lower capacity to about two thirds with 150 ms blocks and old acknowledgements, and one lane to 0.8 MB/s.
3. High tips miss the 1 s target on slow machines. Set the work rate to what the machines execute.
4. In a 10x price crash, high tips had a p99 of 1.8 s, and 4% failed [S].
5. CPU starvation can still cause consensus timeouts. Lower the execution threads' priority. The f+1 fastest validators set the pace, so slower ones can lag.
6. Unpaid lanes delay a hot node once, to 1.1 s. A burst at an idle node beside lying homes takes 1.5 s [S].
