package simplex

import (
	"crypto/sha256"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

// Step k logs the block of view k with a vote, prunes the log below view k and archives the block.
func TestStoreDiskFaults(t *testing.T) {
	t.Run("payloads in records", func(t *testing.T) { checkStoreDiskFaults(t, 0) })
	t.Run("payloads in files", func(t *testing.T) { checkStoreDiskFaults(t, minFilePayloadBytes) })
}

// openStoreWithSmallFiles returns a store that starts a file for every two results of padPayload, however slow its disk is.
func openStoreWithSmallFiles(filesystem vfs.FS, directory string, network *protocol.Network) (*store, error) {
	s, err := openStore(filesystem, directory, network, discardLogger)
	if err == nil {
		s.files.writer.FileBytes, s.files.maxSyncTime = 2*randomPaddingBytes, math.MaxInt64
	}
	return s, err
}

const randomPaddingBytes = 3000

// padPayload appends byteCount bytes, which compress to about randomPaddingBytes.
func padPayload(payload []byte, byteCount int) []byte {
	padding := make([]byte, byteCount)
	_, _ = rand.NewChaCha8(sha256.Sum256(payload)).Read(padding[:min(byteCount, randomPaddingBytes)]) // It never fails.
	return slices.Concat(payload, padding)
}

func checkStoreDiskFaults(t *testing.T, paddingBytes int) {
	const directory = "/data/consensus"
	h := newHarness(t, 4)
	var writes []WriteLog
	var segments []*Segment
	for index := range 5 {
		chain := h.buildSegment(index + 1)
		block := &Block{chain.Headers[index], padPayload(chain.Payloads[index], paddingBytes)}
		writes = append(writes, WriteLog{Records: []Record{{Block: block}, {Vote: h.signVote(h.self, chain.Finalization.Ballot)}}, PruneBelow: block.Header.View})
		segments = append(segments, &Segment{Headers: chain.Headers[index:], Finalization: chain.Finalization})
	}
	crashtest.Run(t, crashtest.Subject{
		MaxCaseCount: 40,
		Write: func(filesystem vfs.FS, confirm func(int)) error {
			s, err := openStoreWithSmallFiles(filesystem, directory, h.network)
			if err != nil {
				return err
			}
			for index, write := range writes {
				if err = errors.Join(s.writeLog(write, continuity.Mark{}), s.writeArchive(segments[index])); err != nil {
					break
				}
				confirm(index + 1)
			}
			return errors.Join(err, s.Close())
		},
		Verify: func(t *testing.T, filesystem vfs.FS, confirmedStep int) error {
			s, err := openStoreWithSmallFiles(filesystem, directory, h.network)
			if err != nil {
				return err
			}
			defer s.Close()
			records, err := s.loadRecords()
			if err != nil || confirmedStep <= 0 {
				return err
			}
			require.NotEmpty(t, records)
			require.GreaterOrEqual(t, int(records[0].View()), confirmedStep)
			require.Equal(t, writes[records[0].View()-1].Records, records)
			for _, segment := range segments[:confirmedStep] {
				entry, err := s.readArchiveEntry(segment.FirstHeight())
				if err != nil {
					return err
				}
				require.Equal(t, segment.ListArchiveEntries()[0], entry)
			}
			return nil
		},
	})
}

func TestArchiveServesOnlyTheRetainedBlocks(t *testing.T) {
	const blockCount = 1000
	chain, cluster := newHarness(t, 4).buildSegment(blockCount), newTestCluster(t, 1)
	cluster.validators[0].chain.delivered.Store(chain.Payloads)
	engine := cluster.openEngine(0)
	defer engine.Close()
	require.NoError(t, engine.store.writeArchive(chain))
	require.NoError(t, engine.store.writeArchive(&Segment{Headers: chain.Headers[blockCount-1:], Finalization: chain.Finalization}))

	_, err := engine.getArchive().ReadSegment(&SegmentRequest{FirstHeight: blockCount - testRetainedBlocks - 1, BlockCount: 1})
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	_, err = engine.getArchive().ReadSegment(&SegmentRequest{FirstHeight: blockCount - testRetainedBlocks, BlockCount: 1})
	require.NoError(t, err)
}
