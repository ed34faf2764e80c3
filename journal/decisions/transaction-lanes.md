# Transaction lanes: compared with the pool, and not chosen

## Problem

The leader validates and ranks a pool, and voters time its inclusion with excuses for overload. Honest leaders lose their terms in an overload, and each repair added a threshold.
The first candidate gave each validator a lane of signed batches with a fixed credit, let execution choose the order, and returned cut transactions to their entry nodes.
An independent model reviewer broke it in seven simulated cases, and repaired it as below.

## Decision

The node keeps [the new pool](transaction-pool.md), and lanes stay in `experiments/lanes`. In the same simulator, the pool violates a property in 14 of 85 runs, lanes in 23, and the old pool in 29.
Lanes fail where a few senders outbid the others, and where one sender's nonces spread over several lanes. The pool took their parts that stand alone: the acknowledged height, the accrual of the budget and the succession.

**Lanes win in three respects**, and the pool should learn from the first two:

- **They almost never replace an honest leader**: in 1 of 85 runs, against 9 for the new pool and 5 for the old one. Their leader needs no state, so it never resigns for execution lag, which is the first cause in 7 of the pool's 9 runs.
- **A leader gains little by costly transactions**, because execution chooses the order. With 49 such liars of 150, the p50 is 0.5 s and nothing fails, against 5.2 s and 3,496 failures.
  That advantage ends when the liars also censor: the p50 is then 10.0 s with 46,136 failures, against 3.7 s and 4,488 for the pool.
- **Censors and slow leaders cost less time** among 10 validators, because the duty rule reads payloads and does not wait for execution.

## The comparison

All figures are simulated. *Lanes* follow sections 2 to 6 below. *Lanes with chain age* take two more rules from the pool: a submission ages only during cut blocks, and an error after acceptance says that the outcome is unknown.

| | Old pool | New pool | Lanes | Lanes with chain age |
|---|---|---|---|---|
| **60 random seeds:** runs with a violation | 23 | **9** | 14 | 14 |
| Runs that violate property 1, 2, 3, 4, 5 | 0, 3, 2, 12, 9 | 0, 2, 5, 0, 4 | 1, 8, 1, 4, 9 | 0, 10, 1, 2, 9 |
| Runs in which a user's transaction failed | 33 | **13** | 20 | 20 |
| Median of the runs' p50 / p99 | 235 / infinite | **223 / 2,381** | 326 / 3,194 | 324 / 3,238 |
| **25 named cases:** runs with a violation | 6 | **5** | 9 | 9 |
| Runs that violate property 1, 2, 3, 4, 5 | 0, 2, 3, 1, 4 | 0, 2, 4, 0, 0 | 1, 4, 0, 3, 5 | 0, 6, 0, 1, 5 |
| Honest leaders replaced during the load | 3 | 11 | **0** | **0** |
| **Users' p50 / p99 in ms:** healthy | **196 / 303** | 197 / 308 | 210 / 317 | 210 / 317 |
| A costly leader | 186 / 1,501 | 191 / 1,747 | 400 / **737** | 400 / **737** |
| 49 costly liars of 150 | 7,381 / infinite | 5,152 / infinite | **514 / 6,192** | **514 / 6,192** |
| The same with seed 2 | 10,348 / infinite | 2,747 / infinite | **533 / 4,608** | **533 / 4,608** |
| 49 liars of 150, costly and censoring | not run | **3,727** / infinite | 9,954 / infinite | not run |
| Three censoring leaders | 299 / 4,841 | 220 / 3,268 | 216 / infinite | 266 / **2,541** |
| Censorship with slow timestamps | 207 / 3,091 | 209 / 2,373 | 215 / **1,703** | 215 / **1,703** |
| One leader slows down | 191 / 1,253 | 204 / 750 | 252 / **635** | 252 / **635** |
| Ten bots outbid everyone | 1,544 / infinite | **270 / 1,377** | 704 / 3,936 | 909 / infinite |
| One key outbids everyone | 201 / 356 | **200 / 312** | 984 / infinite | 984 / infinite |
| Bots with low estimates | infinite | **209 / 340** | infinite | infinite |
| **Receipts a second:** 2x overload | 8,963 | 9,004 | 8,806 | 8,956 |
| An overload on slow machines | 4,768 | **5,035** | 4,571 | 4,462 |
| An overload in which the fastest third sets the pace | 5,145 | 6,467 | 8,460 | **8,476** |
| Ten bots outbid everyone | 8,058 | **9,366** | 7,702 | 8,152 |
| Highest tips' p99 in the 2x overload, seeds 1; 2 | **463; 653** | 502; 1,609 | 1,172; 792 | 1,312; 755 |
| **Busiest validator's cores:** healthy | 1.23 | 1.23 | 1.21 | 1.21 |
| 2x overload | 3.24 | 3.26 | 3.24 | 3.25 |
| 49 costly liars of 150 | 2.07 | 2.15 | 2.17 | 2.17 |
| **Lines; named constants** | 4,700; 108 | 4,800; 57 | 1,350; 41, as a model | the same |
| **Exceptions** to the paper design | Not counted | [3](transaction-pool.md#exceptions-that-the-properties-needed), and [7 for witnesses](inclusion-counters.md#what-the-paper-design-lacked) | 6 | 8 |

A percentile is infinite if that share of the transactions got no receipt. The lines of the pools are production code, counted as in [their journal](transaction-pool.md). Those of lanes are not comparable, because the model omits what is listed below.

### Method

`experiments/lanes/compare.sh pool 5648651a -path-seeds 63` runs the old pool, `compare.sh pool 6edd7c05 -path-seeds 63` the new one, and `compare.sh lanes HEAD -path-seeds 63` lanes, with `-chain-age` for the last column.
Each gets the same machines, arrivals, faults, CPU model and checks. The old pool ran with the consensus and the execution rules of its own commit. We gave it by hand the later, lower CPU charge for a refused transaction, which the script does not.

The random seeds are 1 to 63 without the three that have 150 validators. The named cases use seed 1, without the two for earlier rules versions and the one for stale acknowledgements. Latency covers the users during the whole load, and throughput all streams in its second half.
The simulator does not report the leader's CPU time separately, so the table has the busiest validator's. Each cell for a named case is one run, and the two seeds of the overload show how much a p99 varies.

The comparison favors the new pool in one way: it was repaired against these cases and seeds at length, and lanes only against three overloads and one seed. Lanes with a turn list might keep property 5, but their credit and admission would need turns too. We did not try that.

### What is built, and what is modeled

Lanes are a `transactionpath.Path` under the real consensus engine, payload rules, budget, window and base fee. They have batches, selection, credit, the backlog with its order and cuts, the entry policy, homes, the duty rule, witnesses and reports.

| Part | In the simulator | Favors |
|---|---|---|
| Signatures of batches | 57 µs for each are added to a block's execution. Voters check neither them nor credit, and no lane equivocates on purpose. | Lanes |
| State and proofs | All validators read backlog and credit from one shared structure. The header's commitment, the proof of the limits, snapshots, replay and epochs do not exist. | Lanes |
| A lying leader's own entries | They share one extra lane, and those beyond its credit are ignored. Liars do not fill their lanes while others lead. | Lanes |
| Lies that delay or select transactions | They omit every batch, so the leader is replaced at once. The lie that frames the leader has no effect. This concerns 8 seeds and one case. Without those seeds, the pools have 22 and 9 runs with a violation, and lanes 13. | Lanes |
| Drained wallets, nonce versions, EIP-7702 | No workload has them, so entry rule 5 and the reserve for small transactions are absent. An entry whose nonce is used when it is ordered costs no penalty. | Lanes |
| Timing of batches | A lane knows its exact delay to the leader. | Lanes |
| Duplicates | They count with their whole size, not as a hash. | The pool |
| Witnesses | They follow the validator indexes, not a permutation, and get a batch only once a payload skips it. | Neither |

### Failures and wrong guesses

The stand-alone model let a client abandon its sender after a failure. These clients continue with the next nonce, as a lender's key does. A cut or a refusal then leaves a nonce gap, the later nonces fill the backlog and expire,
the penalty closes the windows, and the missing nonce finds no credit. Our first version never recovered from a 2x overload. Lanes needed these exceptions, which were not measured one by one:

1. A transaction behind a nonce gap uses no reserve and no home.
2. It uses no credit at all if the missing nonce failed at the same node.
3. Admission never refuses a nonce below one that is pending.
4. A sender's nonces are routed in order, and follow their predecessor to its home.
5. A home refuses the rest of a message after its first refusal, and returns what it has not signed in 250 ms. With the fourth, this raised the receipts beside ten bots from 708 to 7,702 a second.
6. All sizes and the entry policy's times grow with the block interval. Before that, seed 3 used 42% of its capacity in an overload.

Even so, repeated overloads on 2 cores fail 81,104 of the users' attempts, against 17,720 with the pool. The violations of property 1 are refusals after acceptance for a transaction that then executed, probably through the entry node that its client had left.

We expected the leader to save CPU time, but the busiest validator uses about as much in all three designs. We also expected the pool to win on every property, and it loses on the third.

## The design on paper

The rest of this file is the design, with the evidence that preceded the comparison.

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
