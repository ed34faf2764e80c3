# The services against their dependencies

**Problem.** Testers found several services that could not do their job and reported health. Each had been found alone, so a model went through every dependency of every service.

**Rule.** For each dependency that is dead, slow, stale or lying, a service either goes on or fails its health check. An age comes from a chain's timestamps or a monotonic clock.

The table comes from reading the code. A cell with * was wrong, and now has a test. Quoted words are lines of `/healthz`. "Goes on" assumes one other working node, or a quorum of other signers or sources.

| Service | Dependency | Dead | Slow | Stale | Lying |
|---|---|---|---|---|---|
| Custodian | Pinchain node | Goes on; else `cannot connect` | Gets half of the time at most | `stale pin`*; resumes after pruning* | Goes on. Only receipts and its own scan decide a payment. |
| Custodian | Bitcoin node | `cannot scan` | `stale status` | `stale external tip` | Trusted beyond work and Merkle roots |
| Custodian | Signer | Goes on; else `cannot send payments` | Not awaited beyond the quorum | Keeps its announcement* | Signatures are checked, and a 410 delays no other signer* |
| Custodian | Fee wallet, gas | `cannot raise fees`, `no gas` | | Finds a new key's coins* | |
| Custodian | Contract, record | `outdated contract` | | `outdated deployment record`*, `stale price`, `disputed price` | A flood of registrations: goes on, then `cannot search`* |
| Signer | Pinchain node | Goes on; else `cannot follow the anchors` | Asked last | The same; resumes after pruning* | Goes on; else `cannot prove announcements`* |
| Signer | Bitcoin node | `cannot follow the anchors` | The same | `stale external tip` | Trusted beyond work and Merkle roots |
| Signer | Key store | `cannot use the key store` | The same after 10 s* | | The signature is checked |
| Signer | Requester | | Idle connections are replaced* | A request expires* | Only custodians are served* |
| Signer | Disk, clock, record | A failed write refuses the payment, and is reported | | `outdated deployment record`* | Damage stops it*; a clock step changes nothing* |
| Price feed | Source | Goes on; else the round fails. A dead connection is replaced.* | Dropped after 10 s | Dropped* | Outvoted, or the round fails* |
| Price feed | Pinchain node | The round fails | A round of over a minute is a problem* | The next report fails | A report needs a verified receipt. [Outvoted](../bugs/lending/one-node-controls-feeds.md)* |
| Price feed | Other feeds | The price is stale | | The same | The price differs*, or is disputed* |
| Liquidator | Pinchain node | The round fails | A round of over a minute is a problem* | No new block* | Costs gas, and refusals are a problem* |
| Liquidator | Price, tokens, gas | Too low a balance; `no gas`* | | The price is stale* | Trusted |
| `recover-deposits` | Bitcoin node | The search fails after a minute; the wait logs and goes on* | Paced by its pongs* | Fails if it finds no deposit* | Trusted |
| `recover-deposits` | Files | No accounts fail* | | | A bad PSBT fails only its deposit* |

**Cells that stay open.**

- A key store or a signer that has died shows only at the next payment, apart from the monitoring of the signer's own port. A test signature would need a PSBT that a device with a policy accepts.
- A source that repeats an old price with small changes and no timestamp looks fresh.
