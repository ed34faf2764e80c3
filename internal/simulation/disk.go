package simulation

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// disk holds only synced data. A write in progress is a task of the process, which a crash drops.
type disk struct {
	// epoch is the latest one that the stored ends prove. log and archive belong to it.
	epoch   quorum.Epoch
	log     []simplex.Record
	archive map[protocol.Height]simplex.ArchiveEntry
	// logStatus and absentPeers are those of simplex.MachineConfig.
	logStatus   simplex.LogStatus
	absentPeers []quorum.ValidatorIndex
	// payloads holds the delivered payloads from height 1 on.
	payloads []*protocol.SealedPayload
	// The payloads from gapStart to gapEnd were skipped, so the host can neither execute nor serve them. Both are 0 without a gap.
	gapStart, gapEnd protocol.Height
	// prunedHeight is the highest block that the host does not serve.
	prunedHeight protocol.Height
}

func newDisk() *disk {
	return &disk{archive: make(map[protocol.Height]simplex.ArchiveEntry), logStatus: simplex.LogLost}
}

func (d *disk) clone() *disk {
	cloned := *d
	cloned.log, cloned.archive, cloned.payloads = slices.Clone(d.log), maps.Clone(d.archive), slices.Clone(d.payloads)
	return &cloned
}

// restoreBackup returns d as a restore leaves it. The node detects copied files, but not a block-level snapshot.
// The parity of the height chooses between the two.
func (d *disk) restoreBackup() *disk {
	restored := d.clone()
	if d.getHeight()%2 == 1 {
		restored.logStatus = simplex.LogLost
	}
	return restored
}

// enterEpoch skips to the end of chain, which is the parent payload of epoch.
func (d *disk) enterEpoch(epoch quorum.Epoch, chain []finalizedPayload) {
	d.epoch, d.log = epoch, nil
	clear(d.archive)
	for _, skipped := range chain[d.getHeight():] {
		d.payloads, d.gapStart, d.gapEnd = append(d.payloads, skipped.SealedPayload), cmp.Or(d.gapStart, skipped.Height), skipped.Height
	}
}

func (d *disk) getContiguousHeight() protocol.Height {
	if d.gapEnd > 0 {
		return d.gapStart - 1
	}
	return d.getHeight()
}

// fillGap stores the skipped payloads up to height, and reports whether that closed a gap.
func (d *disk) fillGap(height protocol.Height) bool {
	if d.gapEnd == 0 {
		return false
	}
	if d.gapStart = max(d.gapStart, height+1); d.gapStart > d.gapEnd {
		d.gapStart, d.gapEnd = 0, 0
	}
	return d.gapEnd == 0
}

func (d *disk) getHeight() protocol.Height { return protocol.Height(len(d.payloads)) }

func (d *disk) writeLog(write simplex.WriteLog) {
	if d.logStatus = simplex.LogCurrent; write.HasLostVotes {
		d.logStatus = simplex.LogLost
	}
	d.log = slices.DeleteFunc(append(d.log, write.Records...), func(record simplex.Record) bool { return record.View() < write.PruneBelow })
}

func (d *disk) hasVote(ballot simplex.Ballot) bool {
	return slices.ContainsFunc(d.log, func(record simplex.Record) bool { return record.Vote != nil && record.Vote.Ballot == ballot })
}

func (d *disk) hasBlock(ref simplex.BlockRef) bool {
	return slices.ContainsFunc(d.log, func(record simplex.Record) bool {
		return record.Block != nil && record.Block.Header.View == ref.View && record.Block.Header.ComputeRef() == ref
	})
}

func (d *disk) hasFinalizationAbove(view simplex.View) bool {
	return slices.ContainsFunc(d.log, func(record simplex.Record) bool {
		return record.Certificate != nil && record.Certificate.Kind == simplex.Finalize && record.View() > view
	})
}

func (d *disk) readArchiveEntry(height protocol.Height) (simplex.ArchiveEntry, error) {
	if entry, found := d.archive[height]; found && height > d.prunedHeight {
		return entry, nil
	}
	return simplex.ArchiveEntry{}, errkind.ErrUnavailable
}
