package simulation

import (
	"maps"
	"slices"

	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// disk holds only synced data. A write in progress is a task of the process, which a crash drops.
type disk struct {
	log     []simplex.Record
	archive map[protocol.Height]simplex.ArchiveEntry
	// payloads holds the delivered payloads from height 1 on.
	payloads []*protocol.SealedPayload
}

func newDisk() *disk { return &disk{archive: make(map[protocol.Height]simplex.ArchiveEntry)} }

func (d *disk) clone() *disk {
	return &disk{log: slices.Clone(d.log), archive: maps.Clone(d.archive), payloads: slices.Clone(d.payloads)}
}

func (d *disk) getHeight() protocol.Height { return protocol.Height(len(d.payloads)) }

func (d *disk) writeLog(write simplex.WriteLog) {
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
	if entry, found := d.archive[height]; found {
		return entry, nil
	}
	return simplex.ArchiveEntry{}, errkind.ErrUnavailable
}
