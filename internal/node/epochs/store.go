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
	_, err := loadEnds(vfs.Default, directory, network)
	return err
}

// loadEnds returns the first epoch whose end directory lacks.
func loadEnds(filesystem vfs.FS, directory string, network *protocol.Network) (quorum.Epoch, error) {
	for epoch := quorum.Epoch(0); ; epoch++ {
		path := getEndPath(filesystem, directory, epoch)
		content, err := readFile(filesystem, path)
		if errors.Is(err, fs.ErrNotExist) {
			return epoch, nil
		}
		if err != nil {
			return epoch, err
		}
		if err := appendStoredEnd(network.Epochs, content); err != nil {
			return epoch, errkind.MarkIrreplaceable(errkind.Corruptf("%s: %s", path, err.Error()))
		}
	}
}

func readFile(filesystem vfs.FS, path string) ([]byte, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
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

// RestoreEnds is LoadEnds for both directories. It rewrites the ends that are missing or damaged in one of them.
func (s Store) RestoreEnds(network *protocol.Network) error {
	storedCount, err := loadEnds(s.FS, s.Directory, network)
	copiedCount, copyErr := loadEnds(s.FS, s.CopyDirectory, network)
	if err != nil && copiedCount <= storedCount {
		return err
	}
	if err := errors.Join(err, copyErr); err != nil {
		s.Logger.Warn("cannot read one copy of an epoch's end", "error", err)
	}
	for _, next := range network.Epochs.List()[1:] {
		if next.Epoch() <= min(storedCount, copiedCount) {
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
	content := append([]byte{fileFormatVersion}, protocol.MustEncodeRLP(next.PreviousEnd)...)
	return writeFile(filesystem, getEndPath(filesystem, directory, next.Epoch()-1), content)
}

func writeFile(filesystem vfs.FS, path string, content []byte) error {
	directory := filesystem.PathDir(path)
	if err := durablefs.CreateDirectory(filesystem, directory, 0o755); err != nil {
		return err
	}
	if err := durablefs.ReplaceFile(filesystem, path, path+".tmp", content); err != nil {
		return err
	}
	return durablefs.SyncDirectory(filesystem, directory)
}
