# Two gateways on one machine

`scenarios/gateways.toml` with 4 validators, 2 followers and the generator on 3 cores of a shared VM, 100,000 accounts and external blocks of 100 transactions. One run for each row.
The question was why, at `dc017e0`, no read was answered for 15 s after a gateway returned, and why reads through followers took 3 to 7 s.

| Run | p99 of the generator's send lag: while a follower is down; after its return | p99 of WebSocket reads: followers healthy; after the return | p99 of WebSocket transactions after the return |
|---|---|---|---|
| 450 tx/s; HTTP clients retry every 200 ms | 10.5 s; 11.9 s | 305 ms; 8.2 s | 18 s |
| The same, but one shared probe while the connection is refused | 28 ms; 6.5 s | 953 ms; 3.6 s | 13 s |
| 450 tx/s; the delay doubles up to 3 s (chosen) | 135 ms; 582 ms | 1,037 ms; 1.2 s | 2.6 s |
| 240 tx/s; the same | 5 ms; 16 ms | 196 ms; 238 ms | 354 ms |

- **Reads of several seconds were reproduced, and came from the retries.** The sends that waited for the failed gateway made 220,000 failed connections, and then 33,000 refused requests. The generator and the nodes shared their cores.
  The example in the manual had the same fixed delay, so real clients would have sent that load too. It now backs off.
- **The 15 s without a read did not occur.** Clients that can fail over were answered in every window. We did not rerun `dc017e0`, so the same cause there is a guess.
- **At 450 tx/s the three cores were full**: 2.7 on average, with one node down for part of the run. The healthy window of the followers missed its bound in two of three runs. At 240 tx/s every bound held.
- **A follower adds 40 to 90 ms to a read** (p50 / p99 of 112 / 202 ms against 72 / 112 ms), and nothing measurable to a transaction. Its upstream is its relay, and it polls for certificates.
- **A returned gateway refuses its HTTP clients while it catches up.** At 240 tx/s that failed 109 and 126 transactions, which is about 3 s of their arrivals.

The scenario has not run at its full rate.
