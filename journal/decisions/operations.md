# Setup and monitoring

## Where the dashboard and the metrics get their data

A node may show nothing above its certified height, and reads must not starve execution. The RPC server already enforces both.
So the dashboard and the metrics call its methods over an in-process connection, instead of reading the stores. Only the header tree, the peers
and each validator's last attestation are read directly. Two other designs were considered and not built: counters in every package, which
duplicate state that exists, and JSON-RPC from the page, which needs an exception in the origin check and an ABI decoder in JavaScript.

The price is JSON encoding inside the process. With 7 validators at 14 transactions a second, on a shared 32-core VM at load 30, the medians of 9 requests
were 13 ms for an uncached overview (13 kB), 11 ms for `/metrics` and 2.4 ms for `/healthz`, which does no work. They were not measured at mission load.

## What screenshots changed

- Latency quantiles came from the difference to the page's first sample. One second after loading, that was 5 blocks and no receipt. The page now shows
  the totals since the node's start until it has 20 s of samples.
- A deep reorg was only a badge in the last column of a table, which a narrow screen cut off. It is now the first column, with a banner while anchors are missing.

## Keeping devnet keys out of other networks

Benchmark keys follow from a public seed. Marking them in their key file would break comparisons, because the baseline binary refuses unknown fields.
So the marker is inverted: `pinchain init` writes `"production": true`, and a key without it works only with the devnet's chain ID.
This prevents a mistake, not an attack: the owner of a key file can add the field.

## Mistyped files

Of 105 mechanical variants of a configuration, a genesis and a scenario file, two were silently misread. An empty scenario loaded the defaults, with 150 validators, and
a genesis account without an address funded the zero address. Both are errors now, and JSON syntax errors name their line.
