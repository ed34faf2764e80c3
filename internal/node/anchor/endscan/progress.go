package endscan

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	progressFileName      = "end-scan"
	answeredFileName      = "end-scan-answered"
	progressFormatVersion = 1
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
	// BeforeGap, unless zero, is the parent of the first skipped block.
	BeforeGap position
}

func (p *progress) moveTo(scanned position) { *p = progress{Scanned: scanned, BeforeGap: p.BeforeGap} }

// encodeFile returns:
//
//	| format version, 1 | SHA-256 of the RLP, 32 | RLP of record |
func encodeFile(record any) []byte {
	encoding := protocol.MustEncodeRLP(record)
	checksum := sha256.Sum256(encoding)
	return slices.Concat([]byte{progressFormatVersion}, checksum[:], encoding)
}

// loadRecord leaves record unchanged if the file is missing or damaged. The scan then repeats its work.
func loadRecord[T any](config Config, name string, record *T) error {
	path := config.FS.PathJoin(config.Directory, name)
	file, err := config.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	var saved T
	if rlp.DecodeBytes(content[min(len(content), 1+sha256.Size):], &saved) != nil || !bytes.Equal(encodeFile(saved), content) {
		config.Logger.Warn("scanning for end anchors again: a file has a wrong checksum or format version", "path", path, "expected_version", progressFormatVersion)
	} else {
		*record = saved
	}
	return nil
}

// saveRecord leaves record or its predecessor after a power loss.
func saveRecord(config Config, name string, record any) error {
	path := config.FS.PathJoin(config.Directory, name)
	return durablefs.ReplaceFile(config.FS, path, path+".tmp", encodeFile(record))
}
