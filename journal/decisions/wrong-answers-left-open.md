# Four wrong answers that stay open

## Certificates of blocks that a restore has discarded

A restore keeps the epoch, and a signature covers only the genesis hash and the epoch's number. So nothing in a certificate shows on which side of the restore it was made.

**For clients no fix exists within the epoch.** A verifier is a function of the genesis file, the epochs that it knows, and the proof. It accepted the proof before the restore, and none of the three has changed.

**For nodes an attempt failed.** Four real processes ran at 50 ms a block, and three were restored 200 blocks back. The fourth lied about its last payload to leave its quarantine, and replayed what it had. Each row is one run.

| Code | Result |
|---|---|
| Unchanged | The restored validators adopted its finalization, and exited: "payload 19 does not follow payload 18". |
| Restored validators jump to term 2^20, above every discarded view | Consensus ignored the old certificates. But the liar's one checkpoint certificate, for block 213, made the validators discard their state when they reached that height, and then exit. |

Heights cannot jump as views do. Every use of a peer's checkpoint certificate would need other evidence: the exchange of votes, fetched blocks, old proofs, backfill, the skip to a certified payload, and the follower's latest block.
A node with an empty disk would still accept discarded segments. And the term must differ for each restore from one backup, so it cannot come from the data. The prototype was dropped.

| Not built | Why |
|---|---|
| The restore ends the epoch by itself | The old certificates are valid until that end, so a liar that is present strikes first. Its end anchor makes every existing backup unusable, so a second attempt at the restore would never answer. If the discarded blocks include a change, the new epoch has the same number and keys as theirs. |
| A validator refuses a certificate with a vote that its log lacks | Up to f honest validators did not sign it, and with the liar they leave no quorum. |
| A number of the restore in every signature | It is the one complete fix. It needs a new kind of proof that tells clients, the SDK and `pinchain verify` that number, as an end does for an epoch. |

The operators' own change after a restore remains the remedy. `TestFollowerDoesNotAnswerFromDiscardedBlocks` ends with the expected failure.

## An end anchor in blocks that `skip-end-scan` omitted

Take two external chains that differ only in whether an omitted block has an end anchor. A header does not show that, and the output index holds no anchor. The node must answer in one case, which is the command's purpose, and refuse in the other. So it needs another source.

| Source | Why it does not help |
|---|---|
| The node's validators, for the body | In the bad case they are the retired keys. An honest one would already have supplied the end. |
| The anchors of the next epoch, in later blocks | The node lacks the keys to verify them. If it stopped at an unverified one, anyone could stop every such node for one fee. |
| End anchors that are published again and again | Each past epoch would cost fees for ever, and the node would still answer until the next one. |

The node already searches each omitted block [as soon as any source has it](../bugs/anchors/skipped-blocks-never-searched.md). `TestEndAnchorInABlockThatNoPeerHasSuspendsTheNode` is expected to fail.

## Eighteen blocks that are dated ahead

Take a current external chain, and the same blocks mined 2 hours before their timestamps, behind peers that have since stopped or that deliver them late. The node receives the same messages, and must answer only in the first case.
The [rules on timestamps](../bugs/anchors/six-future-timestamps.md) therefore only move the number. One other source of time was considered, and not built.

An ordinary anchor names a local block, whose timestamp honest validators signed before the anchor was mined. So it proves that its external block is not older, whatever the miners wrote.

| Use of that proof | Why not |
|---|---|
| As the only evidence | It is complete. But a network with empty anchor wallets, or whose anchors are outbid for 90 minutes, could then start no node without `skip-end-scan`, and that command gives up the protection. |
| With timestamps as the fallback | The miners who date their blocks ahead can also omit the anchors, so the fallback has the same gap. |

`TestEighteenFutureTimestampsDoNotMakeAnOldTipRecent` is expected to fail.

## The logs of a lost reply to a poll

`eth_getFilterChanges` carries only the filter's ID. The server gets the same requests whether or not its last reply arrived. Repeating the logs is right in one case, and in the other gives a stock client each event twice.

| Evidence below JSON-RPC | Why it does not help |
|---|---|
| The next poll uses another connection | So does that of a client with a pool, or with a short idle timeout. |
| TCP has not acknowledged the reply | The acknowledgement can be the lost packet. Behind a TLS proxy or the portal, it is always there. |
| The write failed | That is certain, but a small reply fits the socket's buffer, so the write succeeds. A poll that is canceled while it reads already leaves the filter unchanged. |

A cursor as a second parameter would work, but no stock client sends one, and `eth_getLogs` already offers it. `TestPollAfterALostReplyRepeatsItsLogs` has both cases, and is expected to fail.
