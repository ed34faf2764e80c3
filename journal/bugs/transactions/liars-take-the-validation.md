# Liars stalled the witnesses, and took two thirds of the leader's validation

**Found by** a model's review of the code. The tests below confirmed each part on the old pool.

| Cause | Fix |
|---|---|
| Every validator validated forwarded batches. A liar could queue 171 jobs at a witness, ahead of the late batches. | Only a leader validates. Another validator holds what it receives for 1 s, because its term may be starting. |
| Relays got half of the validation, whoever sent them, and large transactions counted as one turn. A third of the validators could get two thirds. | Peers take turns by weight, and a peer's classes share its turns. |
| The leader read the sender of each blocked relay after every block, for 5 s. Unfunded senders cost it 1,024 reads a block, and delayed the reads that honest witnesses need. | It reads only up to the highest block that the witness can have executed. Each read is charged to the witness with the largest allowance. All witnesses together get 1,024 a second. |
| A witness read every sender at every fourth block, also the unfunded ones of lying entry nodes. | Beyond 256 reads a block, the interval grows. That can only delay a wait, because a sender with a wait is read at each block. |

**Cost.** A new leader starts to validate one tick after it learns of its term. One busy entry node gets 1/n of the validation while all witnesses relay, instead of half. A relay whose witnesses have no allowance left waits for the next sweep.

**Tests.** `TestOnlyALeaderValidatesForwardedTransactions`, `TestPeerGetsAnEqualShareOfTheValidationWhateverItSends` and `TestUnfundedRelaysCostFewReadsAndDelayNoOtherRelay`.
In the simulated case "liars flood the validation", the users' p99 fell from 654 to 331 ms.
The test that gave all relays half of the validation now requires that within one peer.
