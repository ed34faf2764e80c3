# Relaying transactions through Bitcoin Core

## Problem

The peer layer sent each transaction once, and forgot it. An independent model tester found, with a mock:

- A migration below the peer's minimum stayed unmined for 60 blocks although a child paid for it. The peer asked for the parent 6 times, and got no answer.
- A migration that the peer accepted while it could not relay was never mined.
- 16 of 60 anchors that paid exactly the `feefilter` were refused.
- A peer that dropped anchors for their size gave no sign of it.

## What the sources say

No build of Bitcoin Core was available. These are from reading its source, and that of btcd v0.26.2.

| Fact | Source |
|---|---|
| A parent with too low a fee is reconsidered when it arrives while a child from the same peer is an orphan. Core requests the parent by txid. | `node/txdownloadman_impl.cpp`: `MempoolRejectedTx`, `Find1P1CPackage` |
| A transaction that is already in the mempool is announced again only if its sender has `forcerelay`. | `net_processing.cpp`, the `tx` handler |
| Such a sender gets no `feefilter`. Others get one about every 10 minutes, and sooner if the minimum has risen by a third. | `net_processing.cpp`: `MaybeSendFeefilter` |
| The filter is rounded to a series that grows by a tenth, downward two times in three. | `FeeFilterRounder::round` |
| A refused segwit transaction is remembered by wtxid, so an `inv` with its txid is answered by `getdata`. One in the mempool is not requested. | `node/txdownloadman_impl.cpp`: `AlreadyHaveTx` |
| The default is 125 connections, and `noban` exempts a peer from eviction. | `DEFAULT_MAX_PEER_CONNECTIONS`, `ProtectNoBanConnections` |
| btcd sends `reject`, also for a duplicate, and never sends `feefilter`. It relays one OP_RETURN output at most. | `netsync/manager.go`, `server.go`, `mempool/policy.go` |

## Design

`peers.Set` keeps the transactions that it has broadcast, one for each spent output, and serves them. Its caller says after each block which are unmined, and those are sent again.
The trigger is the caller's scan and not the peer's header, because otherwise every transaction would be resent just after it was mined.
With the mock, the child and its parent are now mined after 1 block.

The minimum rate is the filter plus a tenth. A peer without a filter used to count as a minimum of 0, and so hid the filters of the others. It now counts as unknown.

An `inv` follows each transaction, and a `getdata` in reply is reported as a silent refusal. The publisher attributes it to the relay policy only if neither the fee nor an earlier version explains it.

| Rejected | Why |
|---|---|
| Ask for our transaction with `getdata`, to see whether the peer has it | We clear the relay flag, and should not depend on how Core serves such a client. |
| Judge the policy by the user agent | It does not show `-datacarriersize`. |
| Resend every unmined anchor after each block | All validators' obsolete anchors would be mined when an outage ends. The publisher keeps its own schedule, which [bounds that cost](anchor-spending.md). |
| Dial other nodes from `addr` messages | A process connects only to its configured peers. |
| Anchors within the default 80 bytes | The signature and the block hash alone take 80. Without the hash, nobody could verify the anchor of a conflicting history. A second output would be unspendable dust, and a second transaction doubles the fee; both change the consensus rule and every verifier. |

## What remains

A transaction with a fixed txid that Core accepted without relaying it needs `forcerelay`, or a child. No message from an ordinary client makes Core announce it again.
So the tester's script for that case, whose mock has no permissions, still fails. A copy whose mock imitates `forcerelay` (a duplicate is announced again, and no filter is sent) is the check instead.
In one run each, its migration was mined after 2 blocks, and after 4 with the previous release, which resent at growing intervals. So the permission is the cure, and the manual now names it.
With the same mock and a fee spike, 30 anchors were mined in 59 blocks, against 36 in 34 with a filter.

An anchor at `max_fee` has the same limit even with `forcerelay`, because each version has a new txid that the peer refuses. That needs a peer that receives blocks but relays no transaction during a whole escalation.
The next escalator, or a higher `max_fee`, ends it.

A filter can be up to a third out of date. A drop is then wrongly attributed to the policy, until the fee next doubles.

## Tests

`relay_test.go` in `peers`, `TestSilentDropIsRelayPolicyOnlyIfTheFeeCannotExplainIt`, and on real processes `TestFirstAnchorPassesTheFeeFilterOfThePeer` and `TestStatusLogAndMetricNameAPeerThatSilentlyDropsAnchors`.
