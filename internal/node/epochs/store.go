package epochs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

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
