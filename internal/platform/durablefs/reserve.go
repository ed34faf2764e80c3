package durablefs

// ReservedBytes is the free disk space below which a node stops the work that it can repeat later: held snapshots, and
// background builds of the script index. It exceeds what a disk of 2 GB/s takes in 250 ms, plus the index merges in progress.
const ReservedBytes = 1 << 30
