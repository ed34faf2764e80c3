# When a node may answer

A follower that was paused for 10 s answered `null` for a final receipt just after it resumed. Its rule was "a new certificate arrived in the last 5 s", and an old one had waited in a socket buffer.
Validators had the same fault, through buffered votes. With release 0.1.0 and a pause of 6 s, the check failed on a validator in its one run, and on a follower in two of four (4 validators, a shared VM).

| Option | Result |
|---|---|
| Lower the bound on the block's age from 60 s to 5 s | It compares two machines' clocks. A leader may stamp 10 s in the past, and could then make every node unready. |
| Detect the pause by a gap in a local ticker | A partition that heals delivers the same old bytes, with no pause |
| Ask one peer | A Byzantine one answers with an old height |
| Ask a quorum for each read | A round trip on every request |
| **A lease from the time of a request to a quorum** | Chosen. It costs 200 small messages a second each way at 150 validators (computed). |

The rejected options were not built. The lease uses the q lowest replies, so false high heights drop out, and false low ones cannot make a quorum alone.
A follower keeps the 60 s bound on a block's age, because it may have only one upstream.

## One state

The lease replaced three limits that counted blocks (2, 16 and 32). It also separates two cases that the old rule confused: a node that is behind its peers, and a network whose execution is behind its ordering.
In the second, the certified block really is the latest, so nodes now keep answering and signing, and report `backlog`. Before, every node refused reads and said "waiting".

"Lagging" was timed from the votes of two thirds of the validators that had voted lately. Certificates do not show single votes, so it is now timed from q votes. That loses one case: with exactly f validators down,
a slow validator may be needed for each quorum, and is then not reported. Timing it from f+1 votes would let f Byzantine validators and the fastest honest one make all others refuse transactions.

An independent review restored that test case, which then failed at all three block intervals. The height probes show single validators, so a second detector now applies the old two-thirds rule to them. It needs 8 probes, about 12 s, where release 0.1.0 needed 8 blocks.

The window is 1.6 s and no longer 8 blocks. Running the old test cases at 50 and 100 ms a block showed a false positive in the first second, when 8 samples fit in one pause, so a node now needs a full window.

| Other settings that counted blocks | Now |
|---|---|
| Lag at which a validator stops signing: 32 | 3.5 s, as the lease allows, and at most 128 blocks. With 8 s, `TestScenarioCatchUpByEachRouteFromEveryDiskState` saw votes of validators that were still catching up. |
| Oldest acceptable snapshot: 512 | 100 s |
| Start of a long replay: 128 | 25 s |
| Snapshots held: 64 | 96, which covers a lifetime at 100 ms |
| Snapshot interval 128, certificate distance 16, `retained_blocks` | Unchanged: they bound stored states, proof size and stored blocks |

## A lagging node accepts transactions

A lagging validator refused new transactions, so that clients would move to another. On 150 healthy VMs, a few slow ones were always lagging, and refused 15 to 81 transactions in a window.
Clients with one endpoint cannot move, and each refusal counts as an infinite latency.

The mempool no longer checks the lag. `MultiClient` reads `late` from the status of each node that it uses, twice a second, and so avoids one at most 0.5 s later than before.
A request parameter that asks for the refusal would have no delay. It was rejected, because every node and test double would need the new signature for the same effect.

[Reads now wait for the voted heights of a quorum](read-confirmation.md), which also replaced the followers' bound on a block's age.
