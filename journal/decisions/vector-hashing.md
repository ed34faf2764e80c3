# Hashing with vector instructions

[The CPU roofline](../measurements/cpu-roofline.md) found that a validator spends about 40 µs of a mission transaction on hashing outside the EVM: two hashes of the
transaction, two tries, Bloom filters and the state root. Each hash was computed alone, although a block has thousands of independent ones.

Conditions: 4 vCPUs of a shared AMD EPYC VM with AVX-512, from which the host stole 1 to 17% of the time. `BenchmarkExecuteMission/Peak`, 100 blocks of 1,000 transactions,
three alternating runs against the commit before. Stages are from the CPU profiles.

## Each change's gain

| µs a transaction | Before | AVX-512 | AVX2, one run | Roofline | Change |
|---|---|---|---|---|---|
| Decoding and both hashes | 21.9, 19.6, 19.9 | 11.3, 10.7, 11.8 | 11.2 | About 2 | Both hashes come from the raw bytes, 128 transactions at once |
| Tries, receipts, Bloom filters | 13.0, 14.8, 15.8 | 4.8, 5.5, 4.7 | 6.5 | About 1 | One batch for each level; no reflection, and no map entry for a leaf |
| State root | 5.6, 7.5, 7.6 | 1.2, 1.2, 1.6 | 2.6 | About 0.9 | Key schedule, AES and addition in one pass, without allocation |
| Block encoding | 5.1, 6.0, 5.2 | 4.5, 5.0, 3.8 | 4.6 | | Stored receipts use the same encoder |
| The whole process | 244, 259, 254 | 229, 224, 226 | 229 | | |
| Allocation | 31.3 KB in 142 objects | 23.6 KB in 113 | | | |

The rooflines are computed: the permutations of a stage at the probe's 43 ns a lane, one SHA-256 and one copy of the transaction, and three expansions for the state root.
The state root is near its roofline. Decoding is not: 3.7 µs are go-ethereum's decoder, 2.2 the cache of decoded transactions, and most of the rest is allocation.

| Kernel, one run | Scalar | AVX2 | AVX-512 |
|---|---|---|---|
| Keccak of 64 bytes | 775 ns | The scalar code | 423 ns |
| Keccak of a mission transaction, in a batch of 128 | 3,710 ns | 1,980 ns | 700 ns |
| One LtHash expansion | 7,650 ns, mostly allocation | 510 ns | 280 ns |

A batch of 128 takes 700 ns a transaction and not the probe's 400, because its five audits of 98 permutations each leave lanes idle. Larger batches would delay the end of a block.

## Design

- `types.Transaction` has no public way to set its hash. So `execution.Transaction` has its own, and a receipt carries it. Code that calls `Hash` on a block's transaction is still right, only slower.
- go-ethereum accepts only canonical RLP, so the signed data is the raw encoding without its last three fields. The fuzz test compares the hash and the sender with go-ethereum's.
- The probe hashed a trie after the block. The product hashes the leaves while later transactions run, by assuming that a leaf holds no part of its key. `FinishTrie` encodes the few exceptions again.
  Unlike the probe it handles embedded nodes, because a valid transaction can have fewer than 32 bytes.
- `golang.org/x/sys/cpu` selects the path, so `GODEBUG` can turn each off. An end-to-end test runs validators on all three paths in one network.

## Options that lost

| Option | Result |
|---|---|
| Flat decoding | It needs private fields of `types.Transaction`. The public `NewTx` copies every field, in 1.0 to 1.7 µs against 2.8 to 4.2 for the whole decoder. With the parsing added, that leaves about 1.5 µs for a second parser on the consensus path. |
| circl's Keccak | 164 ns a lane in the roofline's probe, against 43 with AVX-512, for which it has no code. One generator covers both instruction sets. |
| avo | Not tried. The rounds need a fixed assignment of registers, which a generator without dependencies prints as easily. |
| IFMA for the signatures' two sums | It was an experiment until [its result could be checked](voter-cpu.md). In one noisy run on one core, µs a signature for gnark and IFMA: 57 and 90 in a batch of 32, 49 and 13 of 300, 23 and 5.4 of 1,000, 22 and 4.5 of 2,048. It would save about 15 µs, but an error in our own curve arithmetic would accept forged signatures. |
