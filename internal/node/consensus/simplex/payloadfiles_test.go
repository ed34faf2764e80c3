package simplex

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func newLargeBlockRecord(view View) Record {
	return Record{Block: &Block{Header{View: view}, padPayload([]byte(view.String()), minFilePayloadBytes)}}
}

func countPayloadFiles(t *testing.T, s *store) int {
	numbers, err := s.files.writer.Directory.ListFiles()
	require.NoError(t, err)
	return len(numbers)
}

func TestPayloadFileRemainsExactlyWhileARecordRefersToIt(t *testing.T) {
	filesystem, network := vfs.NewMem(), protocoltest.NewFixture(t, 1).Network
	s, err := openStoreWithSmallFiles(filesystem, testDirectory, network)
	require.NoError(t, err)
	// The files have the views {1, 6}, {2, 3} and {4}.
	for _, view := range []View{1, 6, 2, 3, 4} {
		require.NoError(t, s.writeLog(WriteLog{Records: []Record{newLargeBlockRecord(view)}}, continuity.Mark{}))
	}
	require.NoError(t, s.writeLog(WriteLog{PruneBelow: 5}, continuity.Mark{}))
	require.Equal(t, 2, countPayloadFiles(t, s), "the last file is still open")
	require.NoError(t, s.Close())

	s, err = openStoreWithSmallFiles(filesystem, testDirectory, network)
	require.NoError(t, err)
	defer s.Close()
	for _, pruneBelow := range []View{6, 7} {
		records, err := s.loadRecords()
		require.NoError(t, err)
		require.Equal(t, []Record{newLargeBlockRecord(6)}, records)
		require.NoError(t, s.writeLog(WriteLog{PruneBelow: pruneBelow}, continuity.Mark{}))
		require.EqualValues(t, 7-pruneBelow, countPayloadFiles(t, s))
	}
}

func TestMissingPayloadFileIsIrreplaceableDamage(t *testing.T) {
	s, err := openStoreWithSmallFiles(vfs.NewMem(), testDirectory, protocoltest.NewFixture(t, 1).Network)
	require.NoError(t, err)
	defer s.Close()
	require.NoError(t, s.writeLog(WriteLog{Records: []Record{newLargeBlockRecord(1)}}, continuity.Mark{}))
	for number := range s.files.lastViews {
		require.NoError(t, s.files.writer.Directory.RemoveFile(number))
	}
	_, err = s.loadRecords()
	require.ErrorIs(t, err, errkind.ErrIrreplaceable)
}

func TestSlowSyncsKeepPayloadsInTheirRecordsUntilTheDiskRecovers(t *testing.T) {
	s, err := openStore(vfs.NewMem(), testDirectory, protocoltest.NewFixture(t, 1).Network, discardLogger)
	require.NoError(t, err)
	defer s.Close()
	for expectedCount, syncTime := range []time.Duration{2 * maxFileSyncTime, maxFileSyncTime / 2} {
		for range slowDiskSyncCount {
			s.files.recordSyncTime(syncTime)
		}
		require.NoError(t, s.writeLog(WriteLog{Records: []Record{newLargeBlockRecord(1)}}, continuity.Mark{}))
		require.Equal(t, expectedCount, countPayloadFiles(t, s))
	}
}
