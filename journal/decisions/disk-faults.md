# Disk faults

## Problem

Each store had its own power-loss test. One harness that also flips bits and fills the disk found nothing in our file formats (external blocks, the
anchor wallet), and three faults in our use of Pebble v2.1.7:

| Fault | Observed | Fix |
|---|---|---|
| One flipped bit in the last write-ahead log | The payload log opened without an error and held 0 of its 6 confirmed payloads, also after a clean close. | Sync marks |
| Full disk during a log rotation | A panic, then `unlock of unlocked mutex` | Exit with the cause at the failed write |
| Power loss that keeps a new manifest's marker but not its directory entry | The database no longer opened. | Sync the directory after creating a manifest |

From reading the source, a damaged manifest record is dropped like one in the log, and the `OPTIONS` file has no checksum; `kvstore` now ignores its content.

## Telling damage from a torn tail

Only the last option was built.

| Option | Why not, or why |
|---|---|
| Pebble's `FormatWALSyncChunks` | A later record vouches for earlier ones, so the last records stay ambiguous. It does not cover the manifest. |
| Each store saves its own last height | One implementation for each store, and the consensus log has no single height. |
| A synced mark after each commit | Exact, but a second fsync before every vote. |
| An unsynced mark, written by a filesystem wrapper | One small write for each fsync, and no change in any store. Missing a loss takes two faults at once. |

## Other changes

- The node answered any corruption by discarding its index and state. For a damaged payload log that destroyed good data and then failed again.
  Such errors now carry `errkind.ErrIrreplaceable`.
- Pebble preallocated each log at more than its memtable's size, about 1 GB for an idle validator. Preallocation is off. Its effect on fsync time was not measured.

## Power loss on real machines

`scenarios/power-loss.toml` ran once on four VMs at 500 tx/s. All four lost power at once, twice, which dropped the unsynced writes in their data directories; the derived
directories were on a disk that keeps them. Every exercised promise held: `no_loss` made 64,925 checks, and the replay matched all 758 blocks. The longest gap between
blocks was 3.8 s, including the restart.
