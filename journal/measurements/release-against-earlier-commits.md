# Release 0.2.0 against earlier commits

Every run was on an otherwise idle VM with 32 AMD EPYC vCPUs, whose host has other tenants. *Steal* is the share of the VM's CPU time that the host withheld, from `vmstat 5`.

## Go benchmarks

These runs are of commit `3e2198db`, without a guiding profile. The four benchmarks ran at the same time, each with `GOMAXPROCS=4` on 4 vCPUs of its own, so they shared caches and memory bandwidth.
The steal was 0.04% on average, and at most 4%.

```sh
go test -C experiments ./comparison -run '^$' -bench Transfers -benchtime 1x
go test ./internal/node/execution/meter -run '^$' -bench WorkSurvey -benchtime 3x
go test ./internal/node/execution/meter -run '^$' -bench CostliestBlock -benchtime 1x
go test -C experiments ./pebbleindex -run '^$' -bench Index -benchtime 1x -index.outputs 40000000 -index.blocks 128 -index.stores shards
```

| Measure | Required | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| ERC-20 transfers a second: Pinchain; go-ethereum | | 63,533; 10,131 | 70,978; 9,286 | 71,139; 10,136 |
| Their ratio | 6 | 6.3 | 7.6 | 7.0 |
| Highest CPU time for a unit of work, ns | | 14.6, `KECCAK256` of nothing | 19.4, cold `SLOAD` | 15.9, `KECCAK256` of nothing |
| That, for one second's 320 million units | 2.4 s | **4.7 s** | **6.2 s** | **5.1 s** |
| The costliest block, ms | 500 | **531** | **661**, in 653 of the 684 cases | Not run, for lack of time |
| 50,000 uniform lookups, ms: in one batch; singly | 40 | 25; **62** | 30; **65** | 33; **59** |
| A reorg of 8 blocks, ms | 100 | 51 | 54 | 50 |

- go-ethereum also maintains a state trie and recovers each sender, while Pinchain's payloads have sender hints.
- **The costliest work is now hashing, and is worse than the 2.9 s and 330 ms that we last reported.** Those figures preceded [the lower prices](../decisions/hints-in-payload.md), and the first was a low octile of many runs, not the highest case of one.
  `KECCAK256` of nothing took 14.5 to 15.9 ns a unit in every run, and filled the costliest block in both. The seven costliest blocks of each run all had that opcode.
- Cold `SLOAD` was below 12 ns in run 1. Its blocks have little work, so their fixed cost and the noise show.
- **5 of the survey's 348 cases fail**, so it exits with an error: `BALANCE/unpaid`, `MULMOD/chained`, and the three with transactions of 120 KB. A block of theirs exhausts the work budget, and the benchmark requires that no transaction is skipped.
  The costliest second may therefore be higher than the table says.
