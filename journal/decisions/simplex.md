# Simplex: failed leaders, dispersal and block interval

## Problem

CometBFT orders the mission load at a p99 of 0.7 s among 150 validators, but at about 4 s with 49 down, because a dead proposer keeps its turn. The fault-free message
pattern of Simplex measured 0.43 s and 0.55 s on the same machines, with dead leaders removed from the schedule in advance. A real engine has to find them itself.

## Method

Every latency here is **simulated**, from one seed, by `go test ./test/consensus -v -run 'MeasureLatency|CompareDesigns' -measure -timeout 1h`. The production state machines
run as 150 validators in regions of 64, 49 and 37, with round trips of 40, 110 and 150 ms, up to 5 ms of jitter and 1 Gbit/s uplinks. Payloads fill at 2.5 MB/s and execute at
200 ms for each MB. An fsync takes 3 ms, and building or verifying a payload 10 ms. Latency runs from the submit, through forwarding to three leaders, to the entry
validator's checkpoint certificate.

Not modelled: downlinks, TCP, CPU contention, the time of signature checks, and any backlog beyond one full payload of 4 MiB. So the figures rank designs, and flatter the bad ones.

## Skipping failed leaders

49 validators stop at time 0. Each cell gives p99 from 10 to 40 s, and the longest block gap since time 0.

| Design | At random | Adjacent in the leader order |
|---|---|---|
| Timeouts only; forwarding still avoids dead leaders | 3,172 ms; 3.2 s | 34 s; 35 s |
| Nullify a suspected leader's view on entering it | 755 ms; 0.97 s | 4,904 ms; 5.1 s |
| **Nullify it three working leaders ahead** | 582 ms; 0.97 s | 601 ms; 1.18 s |

Nullifying on entry still costs a round of votes for each dead leader. Nullifying ahead takes that round off the critical path: 582 ms with 49 down, 591 ms healthy.

Reputation from finalized history was not built. It cannot beat a steady state that already equals the healthy one, and history does not advance while 49 adjacent leaders time
out, so its onset is that of the first row. It would also make the leader of a view depend on history, which a returning validator lacks. A nullify vote is safe at any time, so
suspicion can stay local.

The price is paid at a restart. A lost nullify vote may lie up to f+6 views above the last finalization, so a returning validator withholds its finalize votes (at first all votes) for about 57 views (11 s) at 150 validators,
unless the network stalls without it. Even at a common start, the 37 distant validators found the others running and abstained until view 57. My first onset measurements
stopped 49 validators during that time, and so reported gaps of 1.8 to 2.0 s for what were really more than f absent validators.

## Dispersal

| Design | Healthy p99, 10 to 40 s | Blocks in 30 s |
|---|---|---|
| The leader sends the whole payload to each peer | 8,562 ms | 7 |
| **Coded, 50 of 150, in two hops** | 591 ms | 145 |

Direct dispersal needs 149 times 2.5 MB/s from a link of 125 MB/s, so payloads grow to the limit. It saves one hop, so it is kept while the whole upload is at most 3 MiB (25 ms).
That threshold is computed, not tuned. Requiring more than f+1 shards would send fewer bytes but wait for more distant relays; I did not try it.

## Block interval

| Interval | Healthy p50 / p99 | Blocks in 30 s | 49 down at random, p50 / p99 |
|---|---|---|---|
| 50 ms | 256 / 466 ms | 289 | 403 / 556 ms |
| 150 ms | 289 / 488 ms | 189 | 402 / 557 ms |
| **200 ms** | 337 / 591 ms | 145 | 419 / 582 ms |
| 300 ms | 437 / 730 ms | 98 | 474 / 726 ms |

200 ms stays the default because the mission's 50,000 queries a block are sized for it. If real machines miss 600 ms, 150 ms is the first thing to try: it gains 100 ms here
for 30% more votes, provided that a block's execution time shrinks with it.

A leader extrapolates its proposal time from the arrival of the last 4 blocks, and takes the earliest. I guessed that distant leaders still proposed late, and that 16 blocks would cut
the tail. It did not: p99 from 10 to 60 s was 597 ms against 586 ms.

## Timeouts: two bugs that the simulation found

1. With 2 validators 250 ms apart, blocks were notarized for ever and never finalized (6 of 3,000 seeds). In each view only the leader timed out, and a timeout raised the backoff
   only if a proposal had been *received*. My first diagnosis was that the backoff decayed too fast; slowing the decay fixed neither of the two seeds that I had then. A leader's own proposal now counts.
2. 49 leaders that each sent two proposals then drove the backoff to its limit, for block gaps of 29 s. Backoff is under the liars' control, so the timeout now doubles only once
   until more than f views have failed, and any fast view halves it. f+1 votes for another proposal now end the view at once. Together these cut the longest gap to 2.1 s.

For the same reason the base timeout follows a median with one sample for each leader, and not the latest views. A leader counts as failed at two thirds of the timeout, so proposing
just before the timeout gets a liar excluded: p99 is 1,266 ms during the first rotation and 594 ms afterwards.

Real processes showed what the simulation did not check: a validator that restarted just before its turn was excluded for 2,048 views. A return from silence now clears a first failure.

Two weaknesses remain. 49 validators that vote but never propose cost a timeout each in their first turn, which gives a p99 of 3.0 s for about 45 s. 49 that send nothing to a third of
their peers hold p99 at 0.92 s for good.

## A ban that outlasted the fault

Three chaos runs of 16 real validators had longest block gaps of 3.4, 4.1 and 9.8 s. The suspects were recovery, skewed clocks and the backoff. A temporary log line
for each view, with its voters and banned peers, showed something else. A validator that had forged votes stayed banned for up to a minute after its repair, so it was
missing from the quorum in addition to the f faulty ones. Its recovery requests were ignored too. The simulation missed this because it never repairs a liar.

The traced run reached only 2.5 s, so the 9.8 s run itself is not explained by a trace. A reduced scenario gives a gap of that size: of 4 validators, one forges votes for
6 s, and 7 s after its repair another is paused for 9 s. Longest gaps on a busy shared 32-core VM:

| Design | Reduced scenario | Chaos, random faults |
|---|---|---|
| A ban lasts a minute | 9.2 s | 3.4, 4.1, 9.8 and 2.5 s |
| Bans end after each base timeout without a finalization | 2.3 s | 1.3, 1.4 and 0.8 s |
| **A banned peer's recovery request is also answered** | 0.9 s | 1.1 s |

The trigger is a missing finalization and not a view timeout, because faulty validators that vote only to notarize cause no timeout. A short fixed ban was not tried:
liars would then waste pairing checks in a healthy network too.

## Restarts that starved the quorum

With 150 processes, `chaos.toml` had block gaps of 33 to 91 s; see [the runs](faults.md#runs-with-150-validator-processes). A restarted validator abstained for 57 views, but the
scenario counts it as faulty for only 5 s. So a quorum was missing most of the time, and the network advanced from one stall poll to the next. Three things made those polls late:

- An abstaining validator raised its backoff but never lowered it, which doubled its wait.
- Any certificate postponed the poll. Validators whose clocks are behind vote to nullify but not to notarize, so they could keep a restarted one waiting for all of its f+8 views.
  With 31 simulated validators that gap was 17.9 s, and is now under 2 s.
- Abstaining leaders were silent beyond the limit of f exclusions, and each cost a timeout.

Only a nullify vote can lie a whole horizon ahead, and only a finalize vote conflicts with it. No view above H+1 was notarized before the poll, if H is the highest certified view in
its replies. So once a view from H+2 on is finalized, the validator cannot have entered a later one, and may notarize, nullify and lead. It withholds only its finalize votes.

A temporary simulated copy of the scenario, with 150 validators, 1 s blocks and 24 seeds, compared the designs. It has no CPU contention.

| Design | Longest gap: median, maximum | Seeds above 10 s |
|---|---|---|
| Abstain for f+8 views; any certificate postpones the poll | 10.0 s, 24.0 s | 12 |
| Notarize and lead early; a nullification postpones the poll only if no block has f+1 votes | 6.7 s, 9.8 s | 0 of the 20 that completed |
| **Also poll one timeout after a notarization** | 4.7 s, 14.1 s | 1 |

The 14.1 s were six leaders in a row that were paused, restarting or lying. Four seeds of the second row ended on a check that does not allow for repaired liars.
Traces of real processes then showed gaps of two timeouts without any certificate, so that wait is now 1.5 timeouts.
Each further wave of restarts waited that long again, so a validator now also votes at once if f+1 peers report such a stall. The price of each step is that a late leader followed by a failed
one can end a recovery early, after which a lost disk counts against f. Ignoring all nullifications would let any two failed leaders do so.

The random simulation does not catch finalize votes in the withheld views within its 200 default seeds; a scripted test does.

## A suspicion that never ended

After one forged vote, every later vote of that validator was verified singly, for the life of the process. After 49 liars had been repaired, that is about 33 more pairings for each
certificate, in consensus and in checkpoints. The suspicion now ends after 8 valid votes, and lasts four times as long after each relapse. This was found by reading the code after
a profile of 150 processes showed 18% of the machine in BLS; its gain was not measured by itself.

## Disk use

A store that logged 9,000 payloads of 350 kB stayed at 256 MiB of recycled log files and 7 to 16 MiB of tables. It holds no copy of finalized payloads. Only the headers and
finalizations grew, by about 300 bytes a block, and `retained_blocks` now prunes them and the checkpoint certificates.

## CPU and catch-up

Real time, single runs on a busy shared 32-core VM, with 0.5 MB payloads:

| Operation | Time |
|---|---|
| Encode 150 shards and their Merkle tree | 3.0 ms |
| Decode from 50 parity shards, encode again and check the root | 4.6 ms |
| One whole view of 150 validators on the machine's thread, with BLS (`BenchmarkView`) | 15 ms |
| Catch up on 1,000 blocks from 3 peers over loopback, into memory | 4.7 s |

The catch-up is bound by the peers' limit of 40 MiB/s each. Merkle proofs and fetched payloads are checked on the links' goroutines. A block's fsync overlaps its verification, and
certificates share the fsync and the message of the next vote.

## Random seeds

At commit `a8c8259`, seeds 1 to 10,000 passed, 200 of them with 150 validators, in 46 core-minutes. Their faults include clock skew.

## Planted bugs

Each is a source mutation that only the compiler sees. Of 197 seeds, before clock skew changed their draws, these many reported a safety violation:

| Bug | Seeds |
|---|---|
| A quorum of 99 of 150 | 1, the only one with 150 validators |
| Finalize after nullify | 188 |
| A vote sent before its fsync | 197 |
| A skipped view without a nullification | 8 |
| Voting at once after a start | 36 |

The checker tests each vote and certificate against the global history, so it does not have to wait for a run in which the chain really forks. The skipped view
needs a particular liar and an unfinalized parent: 50 seeds caught it at first, and missed it once a new lie had changed their draws.

## A restart that was too quick to be noticed

A first failure was forgiven only when the leader returned from silence. A validator that restarts within one timeout is never marked silent, or returns before
its failed view has ended. It then stayed excluded for 7 minutes: in 7 of 18 networks of the liar test, whose liar never got to lie in a proposal. The poll that every
validator sends at its start now counts as the sign of a restart, under the same budget. Afterwards all 11 such networks gave the liar its turn.

We first replaced such networks in the test, taking the exclusion for a rare effect of load. Counting the replacements showed that it was common.
With the fix, the original test passed 7 runs of 7 on 28 cores, so the replacement is gone.
