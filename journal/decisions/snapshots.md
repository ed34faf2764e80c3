# Catching up from a snapshot

## Problem

20,000 missed external blocks are 11 hours. Connecting a parsed full block takes 13 ms at 40 million outputs, so indexing alone needs 260 s, and
at mission load 120 million local transactions wait as well. The target is to answer again within 2 minutes on 1 Gbit/s and 4 cores, while voting
throughout.

The roofline of a snapshot is its transfer. 48 million index records (40 million unspent, 8 million in the spent window) of 85 bytes and 6 million
state words of at most 89 bytes are 4.6 GB: 37 s at 1 Gbit/s. 68 of the 85 bytes are hashes, so compression was not tried.

## Options

Only the chosen column was built. The others were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| When is a manifest built? | Periodically: a full scan on every validator of a healthy network, and a snapshot that is half a period old. | On request, for a multiple of 128. It adds the build time to a catch-up, and needs a quota for each peer. |
| What does a server keep? | Chunk files: 4.6 GB of writes beside the consensus log. | A reference to its live tables, and the start key of each chunk. Serving repeats the scan. |
| Who verifies the index? | A commitment in every block header: hashing on the critical path of each external block. | f+1 signatures on the manifest. The state is also checked against its root. |
| How is it installed? | Import into a staging directory and reopen the node. Consensus would restart, and the quorum may need this validator. | Both stores swap their content while open. |
| How does it resume? | A progress record in each importer. | One file per chunk, named by its hash. It doubles the writes, but needs no fsync and no recovery code. |
| Which route? | A cost model per block. Local blocks range from empty to full, and the node cannot see which it missed. | Measure replay. That also covers peers that have pruned: the rate is 0. |
| How are skipped blocks restored? | Execute them in the background, which needs a second index and state. | Download blocks and receipts, and verify them along the hash chain. |

## What the first plan missed

- **Consensus delivered payloads strictly in order.** After installing a snapshot the node would still have downloaded every missed payload before
  executing the next block, and never finished if peers had pruned them. The payload log now skips to the snapshot before the download begins.
- **The query count of a block was not under its hash**, so a peer could have falsified it in backfill. It is now the header's nonce.
- **The anchor wallet finds its coins by scanning bodies**, which a snapshot skips. It now also takes them from the imported records.
  It saves them at its next step. A node that is killed in between does not find them again.
- **The fetcher reset a peer's rank at each valid reply**, so concurrent requests would have accumulated on a slow peer, and its fixed hedge delay of
  300 ms would have multiplied every request on a slow link. It now counts open requests, and waits three times the median latency.
- **The first end-to-end test never saw a download.** Replay indexed its 250,000 outputs before the manifest was signed, so only 25 kB of state was
  fetched. A configured snapshot route now suspends replay.
- **A valid block could be too large to backfill.** The reply limit of 112 MiB assumed 800 million gas, but the default is 1.2 billion: 150 MB of logs.
  The server also waited for its three rate limits before replying, which by calculation passes the request timeout of 30 s at 80 MiB. One such block would
  have stopped every backfill for ever. The limit now follows from the genesis, and a reply is charged to the later requests. A protocol cap on logs was
  rejected: filling it would exclude other transactions without raising the base fee. `-history.transactions 71` runs the test at full size.
- **A lying peer could make the decoder allocate about 100 times its reply**, with millions of empty receipts. Items are now counted against the payload first.
- **Installing a snapshot closed the state that a queued manifest needed**, and the failed build stopped the node. That snapshot is now dropped.
- **Nothing stopped a held snapshot from filling its server's disk.** It keeps the tables that merges replace, up to a whole index. A server now drops its
  snapshots below 1 GiB of free space. Failing one peer's download is better than stopping a validator. Pausing merges instead was rejected on paper: runs grow as fast.
- **A node asked for a second snapshot right after the first.** The blocks that were finalized during the download are more than 128, and its replay rate was
  still that of cold caches. It now needs a lag that has grown by 128.
- **Deleting 4,400 chunk files stalled execution for 6 s** on a real disk. It now runs beside execution.

## Measured in one process

    GOMAXPROCS=6 go test ./internal/node/statesync -run '^$' -bench Snapshot -benchtime 1x -v -snapshot.records 24000000 -snapshot.words 6000000

One run on a shared 32-core VM, with three servers and the joiner in one process, over loopback TLS, with the files in RAM and no other load on
them. The index is half of the full size, and has no runs or deltas. The snapshot has 2.58 GB.

| Step | Wall time | Limit |
|---|---|---|
| Route decision and first poll | 6.0 s | The 4 s window of the rate |
| Manifest | 8.7 s | One core of each server: about 3 s of state scan, 3 s of index scan, 2 s of SHA-256 |
| Download, import, state root and installation | 14.7 s | 175 MB/s, which is the upload limit of the three servers |
| Backfill of 127 blocks, with its polling | 1.8 s | |

All four together used 72 s of CPU time, 24 s of it for the three manifests. The import keeps up with more than 1 Gbit/s, so it was not tuned.

## At full size

We extrapolated 60 s until the installation of 4.6 GB. [On real machines](../measurements/full-scale.md#catch-up-at-full-size), under load and at commit `3fe44a7`, it took 85 s:

| Step | Wall time | Limit |
|---|---|---|
| Opening the stores | 8 s | Reading the index's runs |
| Manifest | 28 s | One core of the third fastest server, beside its execution: 21 to 25 s |
| Download and installation | 48 s | 110 MB/s once all requests are open; the roofline is 37 s |
| Executing the 550 blocks after the snapshot | 41 s | 14 blocks a second on cold caches, while 4.9 arrive |
| Backfill of 3,355 blocks, while answering | 365 s | |

Each second before the installation adds half a second of execution. So the manifest is the headroom: a build on two cores would save about 18 s, at the cost of the
serving validators' execution. [The replay entry](replay-route.md#at-full-size) has the point at which a snapshot wins.

## Parts, and a later state

The table above is serial: 28 s of hashing, then 48 s of download, and then the execution of all blocks of both. A validator that had been down for 30 s also
made all 149 others hash an index that it did not need.

| Change | Gain by itself |
|---|---|
| Eight manifests for the index, each signed when it is hashed | The download began 6 s after the start, while the whole index took a server 48 s |
| A separate snapshot of the state, selected halfway through the index | The installed state was that of block 512, and the index that of block 128: 384 fewer blocks to execute |
| Only the state, if the index is nearly current | The manifest arrived after 4 s, and no validator read its index |
| Ask f+1 validators and a quarter more, and all only after a refusal or 10 s | 63 of 149 validators hash (computed) |

The first two rows are from one run of `absence.toml` at 1,000 transactions a second. Its 4 validators, the generator and the simulator shared 6 cores of a busy VM, with the files in RAM.
The validator voted after 2.3 s and answered after 88 s. It got 1.15 cores. We did not run the old design on that setup.

The state is not selected last, because its hashing, download, root and cache load take about 20 s, in which the link would be idle.
Writing the chunk files is a fifth of the returning node's CPU time. They stay, because they are what lets a killed download resume.

## A failed run at full size

`catchup-full.toml` ran once on 7 four-core VMs at commit `46e174c`, and was far slower than release 0.1.0. These figures are from its report, the logs and `/proc/stat`. We have no profile.

| Observation | Value |
|---|---|
| External blocks a second during the gap | 30 for the first 3,000, and then 17. So 13,600 had been mined at the return, and the rest during the catch-up. |
| CPU of a serving validator | 1.7 cores in user mode, and 1.3 in the kernel |
| Network during the gap | 2,021 of 3,000 transactions a second, a pin delay of 42 s, and 38 terms |
| Highest memory of a validator | 6.6 GiB, which leaves about 8 for an index of 8 to 9 GB |
| Votes counted again | After 4.1 and 4.3 s |
| Hashing the index | 155 to 293 s, where the release took 21 to 25 s |
| Snapshot route | Installed after 268 s; answered after 552 s |
| Replay route | 43 external blocks a second at first, and then 20, also without load. It was 3,800 local blocks behind after 810 s, and never answered. Its log has no error, but the last status request got no valid reply, for an unknown reason. |

Both slowdowns began once the runs had grown by a few GB. So the tables probably exceeded the available memory, which disables readahead. A scan then enabled it again only for the base,
and read the runs with one page fault for each 4 KiB. At 250 µs each, 3.6 GB of runs would take 225 s. Merges use the same scan, and indexing waits for them.
A scan now starts the reads of its part of every run. On the development VM, a cold scan of 32 shards with 16 runs took 3.1 to 3.3 s before, and 0.26 to 0.29 s after, in three alternating pairs.
**Whether that was the cause on the VMs is not confirmed.** If the next run is still slow, check the cost of `madvise` for each lookup in that mode, merge sooner when memory is short, and stop doubling GOGC in a long replay, which takes memory from the page cache.

The run also showed a validator that spent 11 s to install a state only 40 blocks above its own. The decision now counts only the blocks that a state skips.

## A partial run with faster scans

The same scenario ran on 7 new VMs at `e065d5e`, without a cap on bandwidth. We stopped it 8 minutes after the return, so its record was not checked. Both runs reserved 1.2 GB of each VM with `vm.min_free_kbytes`.

- The serving validators indexed 30 blocks a second for 2 minutes, and then 23.
- The first snapshot was installed 68 s after the start, instead of 268 s. That validator then executed more slowly than the network, hashed its own index for a peer, took a second state snapshot, and never answered.
- The replaying validator indexed about 25 blocks a second, and was still 5,500 local blocks behind.
- A serving validator and the returning one each read 45 to 85 MB/s from disk, and spent over 40% of the VM's CPU time in the kernel. `madvise` for single lookups was 17 and 20% of their profiles.
- The page cache had 7 to 9 GB. So the next step is less anonymous memory, not faster scans.
- The returning validator also spent 11% of its profile on messages of its peers, probably as a witness for late transactions.

## Leases instead of a lifetime

A server dropped a snapshot after 15 minutes, and a search gave up after 2. Worse, a requester asked all validators to hash once 10 s had passed without a certificate, and a build at full size takes longer than that.
So at full size the choice of 63 builders above had no effect. Each of these timeouts guessed whether work would end.

| Question | Rejected on paper | Chosen |
|---|---|---|
| What keeps a snapshot? | Requests for its chunks. The fetcher prefers fast peers, so the slow ones would drop it, and fast liars could then withhold the rest. | A lease that the requester renews at every validator while it downloads |
| What bounds a liar? | A claimed count of chunks that must rise. It cannot be verified, and bounds the time, although the disk depends on the number of snapshots. | One lease of each kind for each peer: one index and one state |
| What bounds 49 liars? | A few slots for long leases. Liars would take them, and no slow download could ever end. | Only the free space, as before. **This bound is weaker than that of the lifetime**, which limited the kept data to the changes of 15 minutes. |
| How are builders added late? | Ask more validators when the first fail. After a long build they can no longer export that height. | Every validator holds the snapshot from the start, and only the builders read it. All of them then keep replaced data, not 63. |
| When is a build late? | A constant. It is wrong for some size of the state. | Never while f+1 builders work. The last ones get as long again as the others took, and the minimum doubles after each failure. |
| Which build is next? | The highest, as before. Without the timeout that requested a new height, liars could starve an honest build. | The highest and the earliest in turn |
| What does a restarted node request? | The latest height, if its first poll finds no certificate. That would move its lease, and so drop the snapshot that it has almost downloaded. | The interrupted height, until the validators refuse it |

The first version had no timeout for the block of a certified snapshot. If the peers had pruned it, the node renewed its lease and retried for ever. That wait has 2 minutes again, after which the chunks are deleted.

`TestDownloadThatTakesAnHourCompletes` and the other tests of package `snapshot` run real stores, servers and a client under a fake clock, with function calls for the network. No download of an hour ran in real time.
If f+1 validators have signed the first part of an index, and too few can sign a later one, the node retries that snapshot with growing timeouts, and replays in between. It selects no other while the first part is offered.

## Answering within 2 minutes after 20,000 external blocks

Not built. A node must [search every skipped block](ended-epochs.md) for an end anchor, because the signers of its snapshot may be retired. The roofline at 1 Gbit/s, all calculated:

| Transfer | Bytes | Time |
|---|---|---|
| Snapshot | 4.6 GB | 37 s |
| 20,000 blocks of 1.5 MB | 30 GB | 240 s |
| Both, on one link | 34.6 GB | 277 s |

So no tuning of the scan reaches 2 minutes: it would need 2.3 Gbit/s. The node needs a short proof that an anchor is *absent*, and Bitcoin's headers commit to no such proof.

| Design | Bytes | Verdict |
|---|---|---|
| The validators sign that they found no end anchor | None | Retired keys sign the same. |
| Scan only recent blocks, in which the current validators repeat every end anchor | 1.5 MB for each block of the window | A halt or censorship for one window permits a false answer, which is a timeout again. The fees grow with each epoch. |
| BIP 158 filters, with an output of the end anchor to a fixed script, because filters omit `OP_RETURN` | About 20 kB a block: 400 MB, 3 s | No header commits to a filter, so a lying external peer could hide an end. Today it can only delay. Anyone can pay that script in each block, which restores the 30 GB. |
| A chain of anchors: each spends an output of the previous one, and an end anchor counts only in that chain | About 1.5 kB for each anchor with its Merkle proof: 30 MB at one for each block | **Keeps the rule.** An output is spent once, so a chain that reaches a recent block without an end anchor proves that there is none. Any peer may supply it. |

With the last design the roofline is the snapshot's 37 s. It needs an output that only a quorum can spend, and so threshold signatures or a large multisignature script, where each validator now anchors from its own wallet.
It also needs a rules version, and a way to continue if that output is lost. A node without a recent link of the chain would still scan every block.
