package state

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func readChunks(t *testing.T, export *Export, start, end []byte) (chunks [][]Record) {
	for {
		records, nextKey, err := export.ReadRecords(start, end, 4096)
		require.NoError(t, err)
		if chunks, start = append(chunks, records), nextKey; nextKey == nil {
			return chunks
		}
	}
}

func TestExportIsCanonicalAndOutlivesItsState(t *testing.T) {
	t.Parallel()
	const height = 20
	initial := newModel(modelSlotCount)
	database := initial.openDatabase(t, newConfig(vfs.NewMem()))
	models := extendChain(t, database, []model{initial}, height)
	export, err := database.OpenExport(t.Context(), height)
	require.NoError(t, err)
	extendChain(t, database, models, RecentStateCount+1+MaxUnwrittenLayers)
	_, err = database.OpenExport(t.Context(), height)
	require.ErrorIs(t, err, ErrPruned)

	fresh := models[height].openDatabase(t, newConfig(vfs.NewMem()))
	defer fresh.Close()
	freshExport, err := fresh.OpenExport(t.Context(), 0)
	require.NoError(t, err)
	chunks := readChunks(t, export, nil, nil)
	require.Equal(t, readChunks(t, freshExport, nil, nil), chunks)
	require.Equal(t, chunks[1:3], readChunks(t, export, chunks[1][0].Key, chunks[3][0].Key))
	require.Empty(t, slices.Concat(readChunks(t, export, chunks[3][0].Key, chunks[1][0].Key)...))
	require.NoError(t, freshExport.Close())
	require.NoError(t, models[height].compareSnapshot(fresh.GetHead()))

	require.NoError(t, database.Close())
	_, _, err = export.ReadRecords(nil, nil, 1)
	require.ErrorIs(t, err, ErrPruned)
	require.NoError(t, export.Close())
}

func TestImporterRefusesNonCanonicalRecords(t *testing.T) {
	importer, err := OpenImporter(newConfig(vfs.NewMem()))
	require.NoError(t, err)
	defer importer.Close()
	encodeKey := func(kind wordKind) []byte { return append([]byte{byte(kind)}, contract[:]...) }
	nonce := Record{encodeKey(kindNonce), []byte{1}}
	for name, records := range map[string][]Record{
		"empty key":       {{nil, []byte{1}}},
		"head record":     {new(headRecord).encodeRecord()},
		"short key":       {{encodeKey(kindStorage), []byte{1}}},
		"empty value":     {{nonce.Key, nil}},
		"leading zero":    {{nonce.Key, []byte{0, 1}}},
		"missing code":    {{encodeKey(kindCode), common.MaxHash[:]}},
		"wrong code":      {{encodeKey(kindCode), append(common.MaxHash.Bytes(), 1)}},
		"repeated key":    {nonce, nonce},
		"descending keys": {nonce, {encodeKey(kindBalance), []byte{1}}},
	} {
		require.ErrorIs(t, importer.AddRecords(t.Context(), records), errkind.ErrInvalid, name)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(append([]byte{byte(kindCode)}, contract[:]...), append(common.MaxHash.Bytes(), 1))
	f.Add(append([]byte{byte(kindBalance)}, contract[:]...), []byte{1})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if word, isValid := decodeRecord(Record{key, value}); isValid && len(value) > 0 {
			require.Equal(t, Record{key, value}, encodeRecord(&word.key, &word.value, word.code))
		}
	})
}
