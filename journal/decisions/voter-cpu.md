# Less CPU time from a verified payload to a stored block

## Signatures with AVX-512 IFMA

The multi-scalar multiplication took 12 µs of a mission transaction's 108 in the executor. [A vector kernel](vector-hashing.md#options-that-lost) had stayed an experiment, because nothing checked its result.
Now the kernel must reproduce a given finite point from terms that depend on every random weight. Otherwise gnark-crypto decides the batch as before.

| µs a signature, one core, distinct senders | 32 | 300 | 1,000 | 2,048 |
|---|---|---|---|---|
| gnark-crypto | 44 | 26 | 22 | 18 |
| With the kernel | 29 | 5.9 | 4.1 | 3.8 |
