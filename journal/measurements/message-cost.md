# The cost of a peer's message

## Problem

A proposal with 7 MB of `Pin.Work` took 22 s to reject, because the error printed it in decimal. Every decoder was already fuzzed, but only for panics, and a fuzzer
rarely builds a large, well-formed input by itself.

## Method

`costtest` limits allocated bytes and error text by the size of the input. Wall time would fail on a busy machine. `extremerlp` derives the seeds from a valid message, with one extreme
field each, and the lie `extreme_messages` sends the same variants. Allocation does not show pairings or waiting, so those have tests that count calls or use a fake clock.

| Input | Before | After |
|---|---|---|
| A payload of 131,072 empty transactions | 76 times its size allocated | Refused from the length prefixes |
| A genuine pin certificate with 508 headers that do not belong to it (up to 32,768 fit) | 217 kB allocated, and every header verified | The check runs backward from the certified hash, and stops at the first such header |
| 47 forgers among 140 voters, on 64 pending attestations | 15,296 signature checks in one proposal | Under 300 |
| A fetch peer that replies just before the hedge | The hedge delay grew from 0.3 to 73 s in 27 fetches | 0.3 s |
| An external body of 60,000 empty transactions | 24 times its size | Under 16 times, with the transfer |
| A frame header of 10 bytes | The declared length, up to the channel's limit | At most 128 KiB until bytes arrive |

## Options that lost, on paper

- Charging each peer for the wall time of its handlers. A handler also waits for full queues and for the scheduler, so an overload would throttle the honest leader.
  Frames, bytes and provably invalid messages are counted instead.
- Disconnecting on an invalid message. The peer dials again, and a handshake with its resends costs more than the message. A ban would keep a repaired validator out.
- Verifying a known forger's pending votes one by one. That is still about 3,000 checks in the case above, so the pool discards them.
- Decoding transactions as slices of the payload. One transaction that the mempool keeps would retain all 4 MiB.
