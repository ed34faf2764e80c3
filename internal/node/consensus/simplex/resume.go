package simplex

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrNotResumable reports data from which no leader could propose a block.
var ErrNotResumable = errors.New("the consensus store lacks the finalization of the last stored block")

// PlanResumption decides how validators that have only this data can extend its chain. They would wait for ever for a
// block whose certificate is in the log, as after a stop during catch-up. Such a log must be discarded, which
// loses no delivered block. hasLastFinalization states that the archive has the finalization of the block at deliveredHeight.
func PlanResumption(records []Record, deliveredHeight protocol.Height, hasLastFinalization bool) (keepsLog bool, err error) {
	var highest BlockRef
	parents := make(map[BlockRef]BlockRef)
	for _, record := range records {
		if record.Block != nil {
			parents[record.Block.Header.ComputeRef()] = record.Block.Header.Parent
		} else if c := record.Certificate; c != nil && c.Kind.isForBlock() && c.View > highest.View {
			highest = c.BlockRef
		}
	}
	_, isLogSufficient := parents[highest]
	isLogSufficient = isLogSufficient && highest.Height >= deliveredHeight
	for ref := highest; isLogSufficient && ref.Height > deliveredHeight; {
		ref, isLogSufficient = parents[ref]
	}
	switch {
	case isLogSufficient:
		return true, nil
	case deliveredHeight > 0 && !hasLastFinalization:
		return false, ErrNotResumable
	default:
		return highest.Height <= deliveredHeight, nil
	}
}

// PrepareResumption applies PlanResumption to the closed store in directory. deliveredHeight counts from the start of the epoch of network.
func PrepareResumption(filesystem vfs.FS, directory string, network *protocol.Network, deliveredHeight protocol.Height, logger *slog.Logger) (err error) {
	s, err := openStore(filesystem, directory, network, logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	records, err := s.loadRecords()
	if err != nil {
		return err
	}
	entry, err := s.readArchiveEntry(deliveredHeight)
	if err != nil && !errors.Is(err, errkind.ErrUnavailable) {
		return err
	}
	if keepsLog, err := PlanResumption(records, deliveredHeight, entry.Finalization != nil); err != nil || keepsLog {
		return err
	}
	logger.Warn("discarding the votes and certificates above the last stored block, because the data lacks their blocks", "height", network.GetFirstHeight()-1+deliveredHeight)
	return s.db.DeleteRange([]byte{logPrefix}, []byte{logPrefix + 1}, pebble.Sync)
}
