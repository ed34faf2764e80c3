# What the fixes after 171c36d cost on the main path

Three alternating pairs of `pinbench run journal/saturation-4.toml --cores 4` on an idle 32-core VM, at `171c36d` and `6339b86`. Every run passed, and no transaction failed.
In the first pair the VM waited 3.0 and 1.0 s for its host's CPUs, in the others 0.4 to 2.2 s.

| Load | Commit | p50, ms | p99, ms | Cores for each validator |
|---|---|---|---|---|
| 3,000 tx/s with queries | `171c36d` | 107, 102, 99 | 171, 159, 155 | 1.52, 1.42, 1.31 |
| | `6339b86` | 102, 99, 99 | 157, 153, 155 | 1.43, 1.31, 1.40 |
| 7,000 tx/s with queries | `171c36d` | 175, 164, 155 | 332, 261, 239 | 2.74, 2.65, 2.64 |
| | `6339b86` | 160, 150, 156 | 288, 243, 245 | 2.85, 2.61, 2.72 |
| 12,000 tx/s with few queries | `171c36d` | 209, 168, 169 | 356, 259, 255 | 3.55, 2.42, 2.63 |
| | `6339b86` | 187, 171, 174 | 297, 263, 270 | 3.07, 2.76, 2.76 |

The ranges overlap in every row, so these runs show no cost. They are too short to reach block 8,191, from which rules version 3 stores one more slot in each block.
Costs in disk space and availability are in the file of each bug.
