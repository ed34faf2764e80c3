package endscan

import (
	"errors"
	"io/fs"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/statefile"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	progressFileName  = "end-scan"
	fileFormatVersion = 1
)

// position is a scanned external block, with the epoch whose end anchor the scan seeks there.
type position struct {
	Hash   chainhash.Hash
	Height bitcoin.Height
	Epoch  quorum.Epoch
}

// progress outlasts the bodies of the scanned blocks.
type progress struct {
	Scanned position
	// End, unless zero, is the checkpoint of the end anchor in the block at Scanned.
	End       protocol.Checkpoint
	IsEndDeep bool
	// BeforeGap, unless zero, is the parent of the first block that an earlier release skipped. Open returns to it.
	BeforeGap position
}

func (p progress) hasEndAnchor() bool { return p.End != protocol.Checkpoint{} }

func locateFile[T any](config Config, name string) statefile.File[T] {
	return statefile.File[T]{FS: config.FS, Path: config.FS.PathJoin(config.Directory, name), Version: fileFormatVersion}
}

// loadRecord returns the zero value if the file is missing or damaged, which only costs the node more scanning.
func loadRecord[T any](config Config, name string) (T, error) {
	record, err := locateFile[T](config, name).Read()
	if errors.Is(err, errkind.ErrCorrupt) {
		config.Logger.Warn("ignoring a damaged file of the scan for end anchors", "error", err)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return record, err
	}
	return record, nil
}
