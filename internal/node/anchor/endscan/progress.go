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

	"github.com/pinchain/pinchain/internal/node/external"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	progressFileName      = "end-scan"
	progressFormatVersion = 1
)

// position is a scanned external block, with the epoch whose end anchor the scan seeks there.
type position struct {
	Hash   chainhash.Hash
	Height external.Height
	Epoch  quorum.Epoch
}

// progress outlasts the bodies of the scanned blocks. Its file is:
//
//	| format version, 1 | SHA-256 of the RLP, 32 | RLP of progress |
type progress struct {
	Scanned position
	// End, unless zero, is the checkpoint of the end anchor in the block at Scanned.
	End       protocol.Checkpoint
	IsEndDeep bool
	// BeforeGap, unless zero, is the parent of the first skipped block.
	BeforeGap position
}

func (p *progress) moveTo(scanned position) { *p = progress{Scanned: scanned, BeforeGap: p.BeforeGap} }

func (p progress) encodeFile() []byte {
	encoding := protocol.MustEncodeRLP(p)
	checksum := sha256.Sum256(encoding)
	return slices.Concat([]byte{progressFormatVersion}, checksum[:], encoding)
}

func (s *Scanner) getProgressPath() string {
	return s.config.FS.PathJoin(s.config.Directory, progressFileName)
}

func (s *Scanner) loadProgress() error {
	file, err := s.config.FS.Open(s.getProgressPath())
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
	var saved progress
	if rlp.DecodeBytes(content[min(len(content), 1+sha256.Size):], &saved) != nil || !bytes.Equal(saved.encodeFile(), content) {
		return errkind.Corruptf("%s has a wrong checksum, or not format version %d", s.getProgressPath(), progressFormatVersion)
	}
	s.progress = saved
	return nil
}

// saveProgress leaves the last progress or its predecessor after a power loss.
func (s *Scanner) saveProgress() error {
	return durablefs.ReplaceFile(s.config.FS, s.getProgressPath(), s.getProgressPath()+".tmp", s.encodeFile())
}
