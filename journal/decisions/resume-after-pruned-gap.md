# Resuming after a gap in the headers

**Problem.** The custodian and the signers accept an anchor only if headers link it to the last accepted one. After a long absence beside pruned nodes nobody has those headers, and payouts stopped until an operator named a trusted block.

**What the link protects.** It makes the earlier of two conflicting anchors win. It does not stop a thief of a current quorum's keys, who can put one forged header on the last anchored block and anchor that first. Retired keys are stopped by end anchors, which need no headers.

| Option | Verdict |
|---|---|
| Have the current validators certify the old anchor's hash again | It needs a new RPC and an index of pruned hashes, and proves nothing more: whoever can forge the anchor can forge that certificate. |
| Skip any anchor whose headers a node calls pruned | One lying node could then skip the true anchors, and make an anchor of a second history win long after it lost. |
| Trust a block that all nodes report | One honest node suffices, but a service with one node would rest on that node alone. |
| **All nodes have pruned the gap, and each links all anchors of the last 18 Bitcoin blocks** | Chosen. A false history needs a quorum's keys, every node of the service, and 18 blocks without an anchor of the true history. With the first and the last, the thief could have extended the last anchor anyway. |

Repetitions of earlier anchors do not count as recent, because anyone can publish them. Nor does a pending anchor at or below the last accepted height, whose original may have been dropped from the state; it says nothing about the gap. The window is twice the superfinal depth, so that it has anchors that are deep and anchors that are not, and stays below the 30 blocks that the manual asks nodes to keep.

**One safeguard at a time.** The first design needed both safeguards in full, so a dead node, or a stranger with the certificate of an old block, stopped payouts without end. Each safeguard suffices by itself, so the service now gives up one:

| It omits | What still excludes a second history |
|---|---|
| A node that has been silent for the superfinal depth | Any true anchor in the last 18 blocks. A thief who can prevent those could have extended the last anchor through the same lying node. |
| A recent anchor of a pruned block that follows the anchor of a higher block | Any honest node. A thief can make every true anchor look late with one high anchor, so all nodes must answer. |

**Not solved.** A dead node together with late anchors, or a node that answers and links nothing, prevents the resumption until it is removed from `--rpc`.
