# Making the current leader Byzantine

Runs had 4 to 16 validators on 6 cores of a shared 32-core VM.

A lie of a leader tests nothing unless the liar leads. A term lasts 5 minutes, nobody knows the successor until the term's eleventh block, and the restart that made a
validator a liar ended its term.

| Option | Time before the fault | Problem |
|---|---|---|
| Restart the successor as an inactive liar, then the leader, then the rest of the group | 9 s at 4 validators; 30 s was planned for 150 | No window covered the restarts. Further terms needed restarts of honest leaders beside f liars, which suspended the liveness checks. |
| Keep the group fixed, and replace leaders until it holds the leader and the successor | 9 terms on average, unbounded (calculated, not built) | Each attempt needs 11 blocks and disturbs the latency. |
| Run every validator as `pinbench liar --controlled`, and switch lies in the running process | None: the control file is polled every 25 ms | The scenario's healthy windows also run inside `pinbench`, through inactive hooks. |

We chose the third. `mission.toml` and `capacity.toml` have no lies, so they measure the `pinchain` binary itself. `mission-faults.toml` went from 675 s to 480 s, of which the two setups were 60 s.
`failover.toml` can now give each lie a term of its own, and a unit test requires that it has evidence of every lie.

Where the group must stay fixed (a returning validator, `twins`, a region that loses power), the other leaders resign through the same file. That restored the catch-up check that a
validator leads while its index is behind, and added one that it then resigns.

## What failed

- The first handover stopped once a member was the leader. That member was still starting, resigned, and told no lie. A term that ends by resignation no longer counts.
- With 3 s from one lie to the next, the successor once changed between the selection and the fault: the last term had not yet renewed the seed.
- After 30 s of `extreme_messages`, two restarted validators were still syncing 4 minutes later. The link proxy kept delivering the dead process's queued bytes to peers that throttle
  invalid messages, and ignored their failed writes, so they never dialed again. It now closes the connection, as a TCP reset does.
- False replies were told by chance only. A fetcher prefers peers that have always answered, so an earlier pause hid a liar from it. The fetching validators now restart first.
- With a prebuilt absence no block became superfinal: the anchor wallets' coins lay below the blocks that a wallet scans. The coordinator now pays them again.
- 16 validators on 6 cores cannot meet the latency bounds under `junk_payloads`, `leading_junk` (p99 6 s), `costly_payloads` (over 13 s) or `extreme_messages` beside forged votes (a block gap of 13.6 s,
  with a send lag of 2 s in the process that also proxies the links). Whether more cores suffice was not measured here.
- With 4 validators on 6 cores, 4 s of `costly_payloads` stopped users' receipts for 9 s, and 415 transactions were refused. The leader kept its term for 3 s, probably because a voter does not count its own
  execution lag against a leader. A node now refuses for that reason only if others are ahead of it.

## Cost of the harness

A generator needs 0.21 ms of CPU for a transaction here, with a flat profile: 25% to build and sign, 21% to verify, 10% in system calls. At 10,000 a second, three generators on separate VMs had a send lag p99 of 17 to 76 ms.

The validators must run until the coordinator has fetched all blocks, and 73% of its CPU time there was JSON decoding. Smaller types shortened the collection from 7.3 s to 6.0 s for 120,000 transactions
from 2 validators (one run each). A large network now also gets more requests at once; that was not measured.
