# What the fixes after 171c36d cost on the main path

Three alternating pairs of `pinbench run journal/measurements/saturation-4.toml --cores 4` on an idle 32-core VM, at `171c36d` and `6339b86`. Every run passed, and no transaction failed.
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

## At 1c5a0d1

The same method. The VM waited 0.4 to 1.8 s for its host's CPUs, and 4.5 s in the second run of `1c5a0d1`.

| Load | Commit | p50, ms | p99, ms | Cores for each validator |
|---|---|---|---|---|
| 3,000 tx/s with queries | `171c36d` | 107, 100, 102 | 174, 154, 157 | 1.57, 1.41, 1.38 |
| | `1c5a0d1` | 103, 101, 98 | 160, 156, 156 | 1.45, 1.43, 1.29 |
| 7,000 tx/s with queries | `171c36d` | 169, 153, 164 | 304, 248, 274 | 2.79, 2.68, 2.72 |
| | `1c5a0d1` | 167, 159, 157 | 269, 249, 252 | 2.76, 2.68, 2.59 |
| 12,000 tx/s with few queries | `171c36d` | 171, 172, 177 | 260, 261, 271 | 2.65, 2.75, 2.57 |
| | `1c5a0d1` | 189, 192, 173 | 300, 309, 265 | 2.92, 2.92, 2.65 |

At 12,000 tx/s the median p99 rose by 15%, and the CPU time by 10%, although the ranges overlap. The other loads show no cost.

## At 07f6ef0

The same method. The VM waited 0.4 to 2.9 s for its host's CPUs, and 8.6 s in the first run of `07f6ef0`.

| Load | Commit | p50, ms | p99, ms | Cores for each validator |
|---|---|---|---|---|
| 3,000 tx/s with queries | `171c36d` | 111, 103, 97 | 178, 159, 150 | 1.67, 1.42, 1.26 |
| | `07f6ef0` | 104, 101, 104 | 161, 157, 161 | 1.51, 1.37, 1.50 |
| 7,000 tx/s with queries | `171c36d` | 181, 163, 153 | 361, 269, 246 | 3.00, 2.71, 2.47 |
| | `07f6ef0` | 173, 161, 170 | 290, 264, 293 | 2.83, 2.60, 2.91 |
| 12,000 tx/s with few queries | `171c36d` | 177, 179, 170 | 289, 271, 261 | 2.83, 2.74, 2.39 |
| | `07f6ef0` | 201, 178, 189 | 312, 275, 311 | 2.90, 2.72, 2.85 |

At 12,000 tx/s the median p99 is again 15% higher. A whole run, with its setup and its check, takes 102 s instead of 95 s; we did not find out which part grew.

## At 714ba35

The same method, on a contended host. The VM waited 123, 6 and 118 s for its host's CPUs in the runs of `171c36d`, and 106, 13 and 26 s in the others.

| Load | Commit | p50, ms | p99, ms | Cores for each validator |
|---|---|---|---|---|
| 3,000 tx/s with queries | `171c36d` | 110, 101, 98 | 176, 157, 154 | 1.60, 1.39, 1.27 |
| | `714ba35` | 109, 104, 107 | 166, 162, 163 | 1.66, 1.51, 1.60 |
| 7,000 tx/s with queries | `171c36d` | 191, 164, 183 | 485, 269, 387 | 3.08, 2.71, 2.92 |
| | `714ba35` | 282, 173, 164 | 799, 298, 293 | 3.29, 2.82, 2.85 |
| 12,000 tx/s with few queries | `171c36d` | 302, 179, 293 | 2,152, 291, 464 | 3.04, 2.72, 3.25 |
| | `714ba35` | 282, 195, 235 | 516, 343, 451 | 3.31, 2.91, 3.35 |

In the first pair 842 transactions failed at `171c36d`, and 7 at `714ba35`. Only the second pair is comparable: the p99 rose by 3, 11 and 18%, and the CPU time by 4 to 9%.

## At 8ce910b

The same method, on a more contended host. The VM waited 534, 444 and 127 s for its host's CPUs in the runs of `171c36d`, and 318, 271 and 42 s in the others. An infinite p99 means refusals.

| Load | Commit | p50, ms | p99, ms | Cores for each validator |
|---|---|---|---|---|
| 3,000 tx/s with queries | `171c36d` | 147, 116, 114 | 272, 179, 172 | 1.94, 1.56, 1.66 |
| | `8ce910b` | 123, 102, 102 | 189, 165, 160 | 1.68, 1.44, 1.40 |
| 7,000 tx/s with queries | `171c36d` | 881, 828, 182 | infinite, infinite, 319 | 3.14, 3.15, 2.98 |
| | `8ce910b` | 234, 164, 183 | 511, 289, 310 | 3.14, 2.77, 2.97 |
| 12,000 tx/s with few queries | `171c36d` | 803, 762, 167 | infinite, infinite, 262 | 2.68, 2.87, 2.59 |
| | `8ce910b` | 575, 1,220, 196 | infinite, infinite, 343 | 3.01, 3.17, 2.91 |

No pair had equal contention. In the last one, the p99 at 12,000 tx/s rose by 31% and the CPU time by 12%, although `171c36d` had the larger wait.
