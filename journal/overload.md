# Overload

## Problem

The only signal of overload was unexecuted gas. With `scenarios/overload.toml` (4 validators on one core each; 6,000 tx/s for 20 s, then 200) the
entry nodes admitted far more than they could execute, consensus lost its CPU, and the network did not recover within the run.

## Options

Each row is one run on a shared 32-core VM whose load average fell from 130 to 50 over the series, so a validator had 0.5 to 0.9 of its core, and
later rows had more. The second run also met a full disk. All but the last used CometBFT and the stock state and index.

| Signal that turns the backlog limit on | Noticed after | Receipts a second in overload | Longest block gap | p99 from 10 s after the end |
|---|---|---|---|---|
| None | | 5 | 34 s | infinite |
| A backlog that has waited for 1 s and 4 blocks | 16 s | 12 | 20 s | infinite |
| Also a wait of 250 ms for a validation slot | 7 s | 61 | 24 s | infinite |
| Instead, without blocks, a backlog above the executions of 10 s | 1.1 s | 408 | 4.5 s | infinite |
| The same, held for 10 s instead of 3, with the limit at least its 10 s mean | 1.1 s | 605 | 3.4 s | 416 ms |
| The same on Simplex, the flat state and the sorted index | 1.1 s | 1,402 | 2.3 s | 312 ms |

In the last two rows p99 was 366 and 569 ms from 2 s after the end.

The limit is the number of the node's own submissions that were executed in 2 s. It needs no model of the scarce resource and no knowledge of other
entry nodes. It is off in normal operation, because a refusal is worse than a wait during a burst or a failed leader's timeout.

## Wrong guesses

- **That blocks keep coming in an overload.** Counting blocks tells overload from a consensus stall, but a shortage of CPU causes both.
- **That the queue forms at the validation slots.** On one core a request finds the slot free, because the waiting happens in the socket and Go's run queue.
  That node held 10,063 transactions before any had waited for a slot.
- **That a short hold suffices.** With 3 s the limit lapsed in mid-overload, while other rules refused, and each lapse admitted another burst.
- **That refusal must precede JSON.** In the fourth row all RPC handling, admission included, took 17% of a validator's CPU. A JSON-RPC refusal needs the
  request's id, so it follows parsing, and precedes decoding, sender recovery and account reads. It still costs one lookup of the transaction hash (3%),
  so that a client can get the receipt of an executed transaction.

A retry also read its sender's account, which was up to 8% of the CPU in the second row. It now does so only for a sender with a nonce gap.

Not measured: overload with very hot keys, whose clients must resend every refused nonce and so prolong it, and overload at 150 validators.
