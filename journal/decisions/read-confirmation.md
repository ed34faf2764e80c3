# A read covers every earlier receipt

## Problem

Independent model testers found two ways to miss an acknowledged transaction.

| Case | Cause | Shown by |
|---|---|---|
| After a verified receipt from one validator, another returned an old nonce. | A read waited for the *certified* heights of q validators. A receipt needs f+1 signers, and only its own node need have certified the block. | `TestReadAtAnotherValidatorCoversAVerifiedReceipt`: all three other validators returned nonce 0. |
| A follower whose only upstream lied stayed `current`, and denied 12 of 12 receipts. | It took that upstream's word, bounded only by a block age of a minute. | `TestReadAtAFollowerOfOneLyingUpstreamCoversAVerifiedReceipt` |

The checker saw neither: it allowed any answer to be 10 s old, and its documentation excluded lying upstreams.
Reads were also costly. On 150 machines, 20 reads a second at each validator had a p99 of 1,504 ms, and raised that of transactions from 435 to 486 ms.

## The rule and its proof

A node answers at `latest` only once it has certified the *voted heights* of q validators, which they stated after the request arrived.
A voted height is that of the validator's latest notarized block. It bounds its finalize votes, and needs no new state.

**No stale answer.** Let a receipt for block h exist when the request arrives, and let the round be of epoch e.

1. One of its f+1 signers is honest, and signs only finalized blocks. So q validators have sent a finalize vote for a block B in view v, which is h or a descendant.
2. If B is in epoch e, those q and the q repliers share an honest validator. It held B's notarization before it voted, so its latest notarized view is at least v.
   Every notarized block from view v on extends B, so its reply is at least h. The reply repeats a hash of the round's random nonce, so it is later than the request.
3. *Restarts.* The notarization is synced before the vote is sent, and the log is pruned only below a finalization that it keeps. A validator replies only when it may vote, which is after its recovery.
   After a lost disk, that recovery has reached a finalization above every lost vote. Where consensus counts a disk against f, as after a block-level snapshot in a stalled network, reads do too.
4. *Earlier epochs.* Every reply of epoch e is at least the last height of epoch e-1.
5. *Later epochs.* If B is in a later epoch, the last block of e is final. By step 2 the round's height is at least that block's. A node has certified that height before it uses the round, so it knows that the epoch has ended, and discards the round.
   This also removes the heights that count repetitions of the last payload. Keys that lie beyond f after their epoch are the subject of [the end scan](../../docs/trust-model.md#retired-keys).

**No unbounded wait.** The node uses the q-th lowest reply, and lowers it as more arrive. A deflated reply is one of the f in step 2. An inflated one drops out once the n-f honest replies are in.
An honest height has a notarized block, so consensus finalizes some block at that height, or ends the epoch. A read therefore waits at most for the next finalizations, and fails after 10 s.

**Followers.** A follower sends its nonce to an upstream, which puts it into its next round. The validators then sign their replies with their Ed25519 identity keys, and the follower verifies q of them.
The relay verifies them too, and waits for q that are not above its own voted height. Otherwise one liar could spoil every proof. A lying relay can only withhold or inflate, and the follower tries the next upstream after 250 ms.

## Options

| Option | Result |
|---|---|
| Ask for checkpoint votes or finalized heights | Neither is held by a quorum when a receipt exists. |
| Make receipts need q signers | It would add the wait for the slowest of q executions to every transaction. |
| Put the nonce into a block | No round at all, but a read takes as long as a transaction (p99 435 ms), and the leader can omit it. |
| A follower asks all validators itself | Each would have to admit it, or accept a connection for every round. |
| One message as both request and reply | Half the messages, but a reply waits for the peer's next round. That equals half the round rate. |
| Pairwise MACs instead of signatures | About 100 times cheaper to check, but the relay could not discard a liar's bad MAC. It also needs a key exchange. |
| The lease from voted heights too | Every validator would refuse all requests in an execution backlog of 5 s. So a reply has both heights. Only relayed rounds have just one. |
| **Relays for the validators of a large network too** | Chosen. Nearby validators select the same relay for each block, by rendezvous hashing. |

Only the last was built. One `Prober` now runs every round. It replaces two probers, the followers' confirmation service with its fallback, their block-age bound with its polls of all validators, and the wait of a refused send for a later timestamp.

## Cost

**Messages and CPU time.** Measured with 48 probers in one process on loopback, 20 reads a second each, three groups and a fake chain; one run each. The figures are for one validator.

| | Messages a second | CPU ms a second | p50 / p99 of the wait, ms |
|---|---|---|---|
| No reads | 67 | 5 | |
| Direct rounds | 1,537 | 54 | 59 / 139 |
| Relayed, with a new round as soon as a proof is sent | 690 | 82 | 80 / 153 |
| Relayed, with 50 ms between a relay's rounds (chosen) | 349 | 66 | 82 / 169 |

Our guess was that relays would save CPU time everywhere. On loopback they do not: a message costs 33 µs there, and a signature check 73 µs.
The tunneled VMs of the full-scale runs pay about 200 µs for a message, going by the estimate in [the message count](message-count.md). These figures for 150 validators are **computed**, with about 125 relay rounds a second in all:

| For one validator with 20 reads a second | Direct, as before | Relayed |
|---|---|---|
| Messages sent a second, with 200 for the lease | 3,180 | 480 |
| Signatures made; checked | 0 | 125; 1,300 |
| Cores, at 33 µs a message | 0.10 | 0.12 |
| Cores, at 200 µs a message | 0.64 | 0.20 |

Without reads the cost is the lease's, as before. Liars that send nonces to everyone can force the rate of direct rounds, with signatures, but no more.

**Latency**, with `pinbench` on 4 cores of a shared VM, old and new alternately, for lookups of one key. `reads.toml` ran with 4 validators and 200,000 outputs.

| p50 / p99, ms | Before | After |
|---|---|---|
| `reads.toml` at 1,000 reads a second, three runs each, with up to 4% of the CPU stolen | 1.3 / 6; 1.7 / 8; 1.5 / 8 | 4.2 / 42; 2.0 / 19; 1.6 / 16 |
| 7 validators and a follower in regions 40, 110 and 150 ms apart, 140 reads a second, one run each | 73 / 203 | 82 / 204 |

The tail on loopback grew because a read now waits for a block that is being finalized. 18 validators saturated these cores, so that run shows only that relayed rounds pass the checker.
For 150 validators we **compute** a worst case of 370 ms in the far region: up to 50 ms each until the node's and the relay's next round, 75 ms to the farthest replier, about 190 ms from there
until a notarized block is certified, and 8 ms for signatures. It is about 260 ms in the other two. A node that executes late adds its lag, which may have caused the earlier p99. None of this was run at that size.
A wallet's first transaction needs two confirmed reads, its nonce and the latest block, since fees and estimates now need only the lease. A busy entry node starts at most 20 rounds a second between regions, whatever its number of reads.

**Availability.** In an execution backlog, a read waits for that backlog. At the end of an epoch, it waits for the new validators. A restarted validator does not reply for about a second.
A follower loses its lease in a network-wide backlog of 5 s.

## Where else we looked

| Place | Finding |
|---|---|
| Sends that the state refuses | They use the same confirmation. |
| A gas estimate that fails | It would report a false revert just after a receipt from another node, so it is repeated on a confirmed state. |
| Filters, subscriptions, `pending` nonces and pages of headers | They already waited for a confirmation. |
| The status methods | They show the node's own view, as documented. |
| The checker | `read_freshness` now compares lookups and probes with every receipt that was verified earlier. With the confirmation removed from the node, the run of 7 validators had 347 violations, and none with it. The earlier node failed one of its three runs of `reads.toml` on this check, without any fault. |

The tester's script for a lying upstream patches a function that no longer exists. We ran a copy whose liar delays certificates as before, and replays old proofs under old and new nonces.
With one upstream the follower refused all 12 reads, also when only the certificates were delayed. With two it kept answering, and denied no receipt.
