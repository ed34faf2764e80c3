# The CPU roofline of a validator, at dc017e0

**[M]** measured here, **[C]** computed from code or measurements, **[E]** estimate. µs are CPU time for one mission transaction (86 queries).

Conditions: 11 vCPUs of an AMD EPYC VM with AVX-512, shared with other jobs. Steal was 0-4% (one run with up to 18% was discarded). Repeats differ by about 10%, so
compared versions ran simultaneously. 4 million outputs, not 40. 2 to 4 validators on loopback, not 150. No PGO unless stated. A cache miss takes 250-300 ns here; 10 overlapped take 320-370 ns.

## 1. Conclusions

1. Working probes cut a whole voter from **300 to 194 µs** at 6,000 tx/s (marginal: 265 to 160). Block hashes are identical, and mixed networks with the unchanged binary passed pinbench's checks.
2. With the work budget multiplied by 4, two probe validators carried **9,960 tx/s** for 30 s with no failure, p99 703 ms. The voter used **1.8 cores**. The 11 cores left little room for more.
3. **The executor's speed is not what sets 6,400.** Unchanged, it does 14,500 tx/s on 4 cores. The rules cap the mix at 8,970 tx/s, and the mempool collapses in an overload (section 5).
4. 3x (19,200 tx/s) is at the edge for 4 dedicated cores, and needs the whole plan, including its estimated part. On the tunnelled cluster we expect 2 to 2.5x.
5. More than 8 cores will add little: 45% of transactions write one slot, and one goroutine applies them.

## 2. Profile [M]

Three validators at 6,000 tx/s. One serves all clients. "Probes" is rows 2 to 5 of the plan.

| Stage, µs | Voter | Voter, probes | Leader | Leader, probes | Executor alone, 4 cores | The same, probes |
|---|---|---|---|---|---|---|
| Interpreter and frames | 68.1 | 19.6 | 63.5 | 21.2 | 61.6 | 18.0 |
| Output index | 25.7 | 26.0 | 30.2 | 27.7 | 31.4 | 29.2 |
| State reads | 16.4 | 16.9 | 17.8 | 18.4 | 16.1 | 14.5 |
| Overlay, access list | 13.5 | 11.6 | 15.3 | 13.5 | 12.6 | 10.8 |
| KECCAK256 | 13.9 | 8.5 | 14.0 | 8.1 | 10.2 | 6.7 |
| Precompile ABI, digest | 9.2 | 9.6 | 9.0 | 8.7 | 8.9 | 8.3 |
| Meter hooks | 3.3 | 2.1 | 3.4 | 2.6 | 2.9 | 1.8 |
| State transition, apply, schedule | 9.7 | 10.4 | 11.1 | 9.1 | 7.7 | 8.4 |
| Signatures | 25.5 | 5.7 | 58.9 | 39.4 | 19.3 | 4.5 |
| Decoding, both hashes | 18.1 | 7.5 | 18.7 | 12.5 | 17.5 | 8.9 |
| Tries, receipts, Blooms | 15.0 | 5.2 | 16.9 | 6.0 | 16.1 | 6.9 |
| State root | 5.6 | 1.7 | 6.4 | 1.1 | 6.5 | 1.5 |
| Block encoding, Pebble | 36.6 | 36.5 | 37.4 | 38.3 | 22.0 | 23.1 |
| BLS | 13.8 | 12.9 | 9.5 | 10.6 | | |
| Mempool | 1.6 | 0.7 | 17.6 | 18.0 | | |
| GC | 8.1 | 3.8 | 11.6 | 7.5 | 3.8 | 2.0 |
| Consensus, mesh, the rest | 15.8 | 15.6 | 21.3 | 20.0 | 2.5 | 2.1 |
| **Total** | **300** | **194** | **363** | **263** | **238** | **147** |

- Second runs of the voters gave 306 and 199. A nearly idle validator uses 20-23 ms a block, half of it BLS.
- **The validator that serves a client pays about 300 µs more** for that transaction: RPC 112, recovery and hint 81, mempool 55, and GC, scheduling and decoding. That is 2 µs among 150 evenly used validators, but one validator of 4 cores could serve only about 7,000 tx/s, even with the probes [C].
- **Allocation:** voter 37 KB in 145 objects (probes: 23 KB, 73); leader 47 KB; serving validator about 60 KB. `malloc` is 15 µs of the voter's 300.
- **Bytes:** a transaction has about 713 bytes [C], and audits are 77% of them. A validator wrote 3.2 KB a transaction, with logs and external blocks.
  we did not repeat the compacted sizes in ../decisions/history-storage.md: payload 517, receipts 67, state 28, senders 15, hash index 13, other 9; total 649.

### Scaling of the executor (blocks of 1,000)

| Cores | Unchanged, tx/s | Probes, tx/s |
|---|---|---|
| 2 | 8,700 | 14,200 |
| 4 | 13,700 and 15,200 | 22,300 and 21,800 (with PGO and GOAMD64=v3: 24,200 and 22,200) |
| 8 | 17,400 | 27,700 |

The applying goroutine takes 44-49 µs (19% of the CPU time), and 30 with the probes. In a whole validator it takes 55, and 38-42. It is 78-86% of the wall time at 8 cores.

### By kind

| Kind | Opcodes | Calldata bytes | Median run, µs: geth | `experiments/interpreter` | Traces |
|---|---|---|---|---|---|
| Check | 581 | 36 | 25 | 19 | 16 |
| Borrow | 1,913 | 36 | 56 | 38 | 28 |
| Repay | 859 | 68 | 33 | 24 | 19 |
| Claim | 2,023 | 132 | 72 | 52 | 39 |
| Transfer | 195 | 68 | 15 | 12 | 11 |
| Audit | 60,843 | 13,170 | 2,615 | 2,122 | 1,870 |

| µs in the EVM | Opcodes, frames | Index | State reads | Overlay | Precompile ABI, digest | Keccak | Meter |
|---|---|---|---|---|---|---|---|
| Audit [C: mix minus light mix] | 1,070 | 720 | 280 | 200 | 200 | 160 | 40 |
| Light transaction | 18.7 | 1.9 | 4.7 | 4.6 | 0.8 | 4.0 | 1.3 |

A light transaction costs 109 µs in the executor. Its queries are under 5% of that; signatures, hashing and storage are over half. 65% of all opcodes are PUSH, DUP, SWAP, POP, JUMP or JUMPDEST.

## 3. Ranked plan

| # | Change | µs saved | Risk | Consensus rules |
|---|---|---|---|---|
| 1 | Raise the budgets and block gas; price each opcode's work; fix the overload collapse | None, but nothing else shows without it | High: the budget is the bound on hostile blocks | **Yes** |
| 2 | One interpreter of our own, on register-form traces | **48 [M]** (68 to 20; 61 to 19 in the executor, where `experiments/interpreter` gives 32), and 15-20 of the serial path | High | No |
| 3 | AVX-512 Keccak in Go assembly; flat decoding; tries hashed by level | **26 [M]** | Low to medium | No |
| 4 | IFMA multi-scalar multiplication, one window in each lane | **20 [M]** | Medium: own cryptography, and gnark stays as the fallback | No |
| 5 | LtHash with VAES; less garbage from rows 2 to 5 | **4 + 4 [M]** | Low | No |
| 6 | Leader: merge forwarded messages before verification, and never drop hints | About 28 on the leader [E]; it spends 31-68 on recovery [M] | Medium | No |
| 7 | Append-only payloads (also the consensus log), bodies and hash index; coalesced state writes | About 18 [E from probes] | Medium: recovery, history | No; disk format |
| 8 | Flatten state access: open addressing, range checks in `ReadSlots`, pooled overlays, a direct precompile call, no query digest | About 25 [E from the profile] | Low each | Only the digest (3) |
| 9 | PGO with a new profile, GOAMD64=v3 | 8 and 21 in two pairs [M]; `make dist` already has part | None | No |
| 10 | Serving path: JSON, goroutine for each request, mempool sweep | Up to 100 of 300 on that node [E] | Low | No |

Row 2 removes stack shuffles and static jumps at translation, folds constants, and charges gas only where it is observable. It is 500 lines on top of the experiment. The experiment's
differential tests passed, and so did those of execution, meter, precompile and receiptproof with all probes on. We did not run Ethereum's state tests. To be the only EVM it still needs
creation, tracer hooks, the `RejectValue` hook on inner calls, and bounded translation time and memory. **We did not measure its worst case.** It also enables row 1: a trace can sum a work rate
for each opcode at translation, whereas today's meter cannot tell ADD from MULMOD.

Kernel figures [M]:

| Kernel | Now | Probe |
|---|---|---|
| Keccak of a mission transaction | 2,848 ns | 8 lanes 403; 1 lane 2,007; SHA-256 takes 625 |
| One permutation | circl x4: 164 ns a lane | 43 ns a lane |
| Signature in a batch of 32; 300; 1,000; 2,048 | 71; 32; 19; 21 µs | 33; 8.0; 5.3; 4.5 µs (recovery: 52) |
| Durable payload, synthetic | Two Pebbles 6.1 µs | One file 2.0 with Zstandard, 0.5 without |
| Body and hash index, 8 million entries | 4.2 µs | 0.2, without merging segments |
| State writes | About 17 µs | About 5, but no flush fell in the run |
| BLS certificate of 101 | 1.30 ms | 0.62 ms each for three together, with summed keys |

The IFMA and VAES probes are C intrinsics; the product would need Go assembly. Without AVX-512, most of rows 3 to 5 is lost.

### Not worth doing

| Idea | Result |
|---|---|
| f+1 attesters for signatures | Safe with 50 signers, but needs 99 assigned to stay live. It saves at most 2/3 of 5 µs after row 4, and adds a round and a certificate [C]. A random committee needs about 40 members for 2^-64. |
| Binary Merkle tree; tries off the path | The same tries now cost 5 µs, and 8-lane Keccak beats SHA-256. |
| Meter hooks | 3 µs in all. |
| solc settings | via-IR is on. Dolmen Lend has 24,521 bytes at 200 runs, 27,736 at 2,000 and 32,601 at a million, so only the first fits. We did not time them. Under row 2 all opcodes take under 20 µs. |
| evmone | No package was available, so not measured. It could only improve on those 20 µs, and each state access would cross cgo. |
| Coroutines to hide cache misses | 136 against 137 µs. |
| One bucket probe for a position | Not above the noise. |
| Running everything optimistically on 7 cores | The same wall time, and 39 µs more. |
| GOGC=400, arenas | 159 against 164: noise. GC is 4 µs after the probes. |
| BLS | 10 ms a block is 5 µs at 20,000 tx/s. |

## 4. Capacity [E]

Model: (85% of the cores - fixed cost) / marginal cost of the **leader**. The fixed cost is 0.7 cores among 150 validators, and 1.4 with the cluster's tunnel (derived from ../decisions/message-count.md).
It assumes row 1, and cores as fast as these. The cluster's VMs differ by 2x, and the slowest will lag.

| Version | Voter; leader, µs | 4 dedicated cores | 4 tunnelled cores | 16 cores |
|---|---|---|---|---|
| Today | 265; 325 [M] | 8,300 | 6,200 (observed: 6,400) | 15,000 |
| Rows 2-5 | 160; 225 [M] | 12,000 | 8,900 | 21,000 |
| Rows 2-7 and 9 | 128; 165 | 16,000 | 12,000 | 24,000 |
| All | 100; 125 | **about 20,000** | **about 16,000** | **about 30,000** |

The model comes near today's 6,400 for a tunnelled leader, but saturation.md saw a leader with CPU time left, so that may be coincidence. The last column is bound by the applying goroutine; we measured only up to 8 cores.

## 5. Other ceilings

| Ceiling | tx/s [C] |
|---|---|
| Work budget: total; bytes; serial | **8,970**; 10,700; 11,000 |
| `MaxBudget`; 1.2 billion of declared gas; both at 10 blocks a second | 15,700; about 18,500 |
| A relay sends 149/21 payloads. At 20,000 tx/s that is 11.5 MB, or 92 ms of 1 Gbit/s, for one block | about 22,000 before queues form |
| Disk at 20,000 tx/s | 1,040 GiB a day |

**Collapse [M, one run].** The same probe network as in conclusion 2, but with clients on the non-leader, delivered **6,304 of 10,000 tx/s** and refused most of the rest, with the leader at 1.9 cores.
The leader recovered nearly every signature (68 µs) in that peer's one goroutine. `mempool/receiving.go` drops hints once a peer's messages queue, and batches under 32 are recovered anyway.
The entry node's mempool cost doubled. One forwarding peer and a busy load generator make this unlike 150 machines, so the similarity to 6,400 proves nothing. It does show that cheaper execution alone need not raise the saturation point.

## 6. Anchors

Side by side [M]: 80,000 Zipf-skewed LoanToken transfers among a million accounts, blocks of 2,000, cores 17-20. The generators differ, the distribution is the same.

| | CPU µs | tx/s |
|---|---|---|
| go-ethereum 1.17.10 `InsertChain`, Pebble, path scheme, two runs | 336, 325 | 10,200, 10,600 |
| Pinchain, unchanged, recovering senders | 126 | 28,900 (2.8x) |
| The same with hints (on cores 21-24 earlier: 57 µs, 62,000) | 82 | 41,900 (4x) |
| Probes, on cores 21-24 | 39 | 73,000 |

go-ethereum also maintains a state trie. The mission mix has 301,000 gas a transaction, so 6,400 tx/s is 1.9 Ggas/s; much of that is precompile gas, and not comparable.

| System | Figure | Hardware, workload | Source, and how much we read |
|---|---|---|---|
| revm, sequential | 9.8 µs an ERC-20 transfer; 120 µs a swap | c7g.8xlarge, state in memory | Galxe/grevm `docs/v2/grevm2.md`, opened |
| Grevm 2 | 9.5 Ggas/s of conflict-free ERC-20; 2.96 with 30% hot | The same, 32 vCPUs, execution only | The same |
| pevm, sequential | 4.6 µs an ERC-20 transfer | i9-12900K, in memory | risechain/pevm `benches/README.md`, excerpt |
| Gravity Reth | 41,000 ERC-20/s, 1.5 Ggas/s; over 4x reth 1.4.8 | 100,000 accounts; hardware not stated there | Galxe/gravity-reth README, opened |
| Monad | 500 Mgas/s limit; 10,000 tx/s claimed | 16 cores at 4.5 GHz, bare metal | docs.monad.xyz, excerpts |
| Sei Giga | 5 Ggas/s, 700 ms | 40 nodes, 4 regions, internal devnet; no hardware seen | blog.sei.io, excerpt |
| Nethermind | 697 Mgas/s | Mainnet blocks | Second-hand quotation of its blog; the blog's excerpt had no figure |
| MegaETH | revm at 14,000 tx/s in historical sync | Mainnet blocks | Second-hand |
| Autobahn | 234,000 tx/s at n=4; 227,000 at n=20 | t2d-standard-16, 512 bytes; measured until ready for execution | SOSP artifact README, opened |
| Mysticeti | Over 200,000 tx/s, 0.5 s | Consensus commit; no hardware seen | Abstract |
| Raptr | 260,000 tx/s, 100 nodes | Consensus; no hardware seen | Second-hand |

The three consensus figures say nothing about execution. Pinchain's transfer takes 15 µs in the EVM (11 with traces) on a busy vCPU, which is near revm's on Graviton.

## 7. Decision

Build rows 1 to 3 and 5 to 10. Row 2 reverses [an earlier rejection](../decisions/interpreter.md): traces save 48 µs and a third of the serial path, and allow row 1's pricing.
Rows 1, 2 and 8 are reported in [the interpreter](../decisions/interpreter.md), which replaced `experiments/interpreter`, and in [opcode prices](../decisions/opcode-prices.md).
Row 4 stays an experiment. It is our own curve arithmetic, where an error forges signatures, and it needs AVX-512.

## 8. The probes

The probes were a patch on dc017e0. Every probe is off by default. None is product code: they need AVX-512 with IFMA and VAES, and have no fallback.
`stages.py` beside it divides a profile into the stages of section 2, and `mixed-leader.toml` and `mixed-10000.toml` are scenarios of the runs with a raised budget.

| Switch | Probe | Limits |
|---|---|---|
| `PROBE_VM=v1` | `experiments/interpreter`, with one call for each SLOAD | An inner CALL does not use `Context.Transfer`, so it skips `RejectValue` (by reading) |
| `PROBE_VM=trace` | The same on register-form traces (`interpreter/trace.go`) | Also: translation time and the trace cache are unbounded |
| `PROBES=ifma` | Multi-scalar multiplication with one window in each lane | C intrinsics; unreviewed cryptography |
| `PROBES=vaes` | LtHash expansion without allocation | C intrinsics |
| `PROBES=keccak` | One-lane AVX-512 Keccak for KECCAK256, Blooms and senders | |
| `PROBES=decode` | One allocation for a transaction; both hashes in 8 lanes | Writes private fields of `types.Transaction` |
| `PROBES=trie` | The same list tries, one batch of hashes for each level | |
| `PROBES=coalesce` | State changes go to a file, and to Pebble every 100 blocks | Benchmark only: no recovery or history |
| `PROBES=adjacent` | One bucket probe for a position | No clear gain. Wrong if the pin moves |
| `PROBE_INTERLEAVE=3` | Workers switch transactions after a prefetch | No gain |
| `PROBE_AHEAD=1` | Every transaction runs optimistically | No gain. Changes block hashes |
| `PROBE_BUDGET=4` | Multiplies the work budget | Changes consensus rules; set it for pinbench too |
| `PROBE_KINDS=time` or `opcodes` | Statistics for each function selector | |

"All probes" is `PROBE_VM=trace PROBES=ifma,vaes,keccak,decode,trie`.
