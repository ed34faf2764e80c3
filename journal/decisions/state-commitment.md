# State commitment: LtHash in place of a Merkle tree

## Problem
Every block needs a root that commits to the whole state and depends only on its content. It is computed between the last transaction and the
checkpoint vote. It must work with competing speculative blocks and with state larger than memory, and a snapshot must be checkable against it.

## Options
`go test -C experiments ./commitment -bench Block -cpu 1 -benchtime 50x`: 5 million words, of which a block changes 2,500 at random. One run,
2027-01-08, on a shared 32-core EPYC VM with a load average of 140 to 240. These are wall times, so trust the ratios only roughly. The trees
are wholly in memory and keep one version, which favors them.

| Commitment | One block | Build from a dump | Memory | Proof of one key |
|---|---|---|---|---|
| Ethereum trie (go-ethereum's) | 53 ms | 93 s | 2,057 MiB, with pointers | yes |
| Binary SHA-256 tree, pointer-free | 36 ms | 25 s | 942 MiB | yes |
| LtHash, 1,024 lanes of 16 bits | 9.6 ms | 10 s | 2 KiB | no |

Roofline: a changed word costs a binary tree about 12 hashes and as many cache misses, since the top 11 of its 23 levels are shared. It costs LtHash
two expansions of 2 KiB and no memory access. In the profile of a mission block, LtHash takes 5.5 ms of CPU, and divides among cores without coordination.
About 70% of that is the expansion, for which Go's AES allocates two key schedules. Other expansion functions were not measured.

## Decision
LtHash. Beyond the time, it removes three problems: a speculative block copies 2 KiB in place of versioning tree nodes, state beyond the cache needs
no node reads, and nothing but the flat words is stored.

The cost is that the root proves the whole state or nothing. There can be no `eth_getProof`, which Pinchain did not offer: clients verify receipts.
A snapshot's chunks need their own hashes in a signed manifest, and the root checks the assembled result.

Collision resistance rests on the short integer solution problem, with AES-256-CTR under a SHA-256 key modelled as a random function. It holds for sets
only, because 65,536 copies of an element cancel. So an import hashes what the database holds after all records are stored, never the incoming stream.
