# Testers after 0.2.0

Independent model testers worked on real processes, for 12 to 35 minutes each. Each find has its entry among [the bugs](../README.md#bugs), or a row in the [known issues](../../docs/known-issues.md).

| Subject | Code | Finds | Not covered |
|---|---|---|---|
| The core, with a check of the clients' record: 5,043 receipts, 17 reorgs, 16 epochs | 0.2.0 | 2 | Liars, restores, clocks, overload |
| Clients, followers and external peers | 0.2.0 | 2 | btcd, partitions, over 4 validators |
| The operator's tools | 0.2.0 | 6 | Partitions, upgrades, btcd |
| Fixes of stores, restores and clocks | After the fixes | 6, of which 3 were regressions | Joiners, moves, skewed clocks at an epoch's end |
| Contract version 5 and the services | After the fixes | 5 | Load with faults, reorgs, btcd |
| Fixes of the pool, the RPC server and the clients | After the fixes | 5, of which 3 were regressions and 2 partly | The Go client, full pools, the portal's page |
| The fixes of those finds, and reads at old pins | After those | 3, all regressions in the portal's filters. No tester has tried their fixes, nor the last ones of the SDK and the signer. | The contract, the chain reader, trusted proxies |

## Leads that nobody has followed

- `eth_createAccessList` timed out twice with an explicit gas limit. `prestateTracer` may omit the slots that `sumStoredSpendable` reads.
- ethers can report a failed send for an accepted transaction if the `eth_blockNumber` in its batch fails.
- `verifyTransaction` with decoding ran out of gas on a transaction of 820 KB. `getConfirmationsBatch` may cost more than its price.
- Header sync pauses 5 s when a reply lies wholly below the locator. Blocks above the mesh's frame limit may be impossible to backfill.
- A sole validator stalled after its `data/external` was deleted during reorgs. Another's anchor fee rose twentyfold on busy cores.
- A follower with a constant backlog may skip its retries.
- After the contract's upgrade, one of two admins could not give up its role. The vault's cached tolerance outlasts large repayments. `lend operations` trusts a vault's `initialHolder`.
- On starved cores, the failover scenario once had 2 failed transactions at a kill, and once lacked the evidence of a lie. The catch-up scenario once had too short a gap, and once a validator that took no snapshot.
- A stolen admin may revoke a running feed while a stopped feed's last report is fresh. The revocation of a portal slot during a poll may lose logs.
