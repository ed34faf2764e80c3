package epochs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// fileFormatVersion starts the file of each ended epoch. The signatures serve as its checksum.
//
//	| format version, 1 | RLP of protocol.EpochEnd |
const fileFormatVersion = 1

func getEndPath(filesystem vfs.FS, directory string, epoch quorum.Epoch) string {
	return filesystem.PathJoin(directory, fmt.Sprintf("%d.end", epoch))
}

// LoadEnds verifies the ends that are stored in directory, which need not exist, and appends them to network.Epochs.
func LoadEnds(directory string, network *protocol.Network) error {
	return loadEnds(vfs.Default, directory, network)
}

func loadEnds(filesystem vfs.FS, directory string, network *protocol.Network) error {
	for epoch := quorum.Epoch(0); ; epoch++ {
		path := getEndPath(filesystem, directory, epoch)
		file, err := filesystem.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
		content, err := io.ReadAll(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		if err := appendStoredEnd(network.Epochs, content); err != nil {
			return errkind.MarkIrreplaceable(errkind.Corruptf("%s: %s", path, err.Error()))
		}
	}
}

func appendStoredEnd(epochs *protocol.Epochs, content []byte) error {
	if len(content) == 0 || content[0] != fileFormatVersion {
		return fmt.Errorf("the file does not start with format version %d", fileFormatVersion)
	}
	end, err := decodeMessage[protocol.EpochEnd](content[1:])
	if err != nil {
		return err
	}
	return epochs.Append(&end, nil)
}

// Store keeps the ends of a node's epochs.
type Store struct {
	FS vfs.FS
	// CopyDirectory is beside the validator key. Without the copy, validators that lose their data would restart in
	// epoch 0, where they may be a quorum. It may be read-only, so its errors are only logged.
	Directory, CopyDirectory string
	Logger                   *slog.Logger
}

// RestoreEnds is LoadEnds for both directories. It completes the one that has fewer ends.
func (s Store) RestoreEnds(network *protocol.Network) error {
	if err := loadEnds(s.FS, s.Directory, network); err != nil {
		return err
	}
	if err := loadEnds(s.FS, s.CopyDirectory, network); err != nil {
		s.Logger.Warn("cannot read the copy of an epoch's end", "error", err)
	}
	for _, next := range network.Epochs.List()[1:] {
		_, err := s.FS.Stat(getEndPath(s.FS, s.Directory, next.Epoch()-1))
		_, copyErr := s.FS.Stat(getEndPath(s.FS, s.CopyDirectory, next.Epoch()-1))
		if err == nil && copyErr == nil {
			continue
		}
		if err := s.WriteEnd(next); err != nil {
			return err
		}
	}
	return nil
}

// WriteEnd is StoreEnd for both directories.
func (s Store) WriteEnd(next *protocol.Network) error {
	if err := StoreEnd(s.FS, s.CopyDirectory, next); err != nil {
		s.Logger.Warn("cannot copy the end of an epoch beside the key file; copy the directory by hand", "from", s.Directory, "to", s.CopyDirectory, "error", err)
	}
	return StoreEnd(s.FS, s.Directory, next)
}

// StoreEnd durably stores next.PreviousEnd.
func StoreEnd(filesystem vfs.FS, directory string, next *protocol.Network) error {
	if err := durablefs.CreateDirectory(filesystem, directory, 0o755); err != nil {
		return err
	}
	path := getEndPath(filesystem, directory, next.Epoch()-1)
	if err := durablefs.ReplaceFile(filesystem, path, path+".tmp", append([]byte{fileFormatVersion}, protocol.MustEncodeRLP(next.PreviousEnd)...)); err != nil {
		return err
	}
	return durablefs.SyncDirectory(filesystem, directory)
}
