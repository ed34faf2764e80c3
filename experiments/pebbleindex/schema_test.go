package pebbleindex

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func FuzzDecodeVersion(f *testing.F) {
	for _, record := range []*recordstore.Record{
		{ID: bitcoin.OutputID{1}, ScriptHash: [32]byte{2}, Value: 3, Height: 4, SpentHeight: 5, Coinbase: true},
		{ID: bitcoin.OutputID(bytes.Repeat([]byte{0xff}, 32)), TxidSuffix: recordstore.TxidSuffix{6}, Unspendable: true},
	} {
		f.Add(appendKey(nil, record, 7), appendValue(nil, record))
	}
	f.Add([]byte{recordTag}, []byte{})
	comparer := newComparer()
	f.Fuzz(func(t *testing.T, key, value []byte) {
		version, err := decodeVersion(key, value)
		if err != nil {
			require.ErrorIs(t, err, errkind.ErrCorrupt)
			return
		}
		require.Equal(t, key, appendKey(nil, &version.Record, version.Branch))
		require.Equal(t, value, appendValue(nil, &version.Record))

		nextPrefix := comparer.ImmediateSuccessor(nil, comparer.Split.Prefix(key))
		require.Len(t, nextPrefix, comparer.Split(nextPrefix))
		require.Less(t, key, nextPrefix)
		require.Less(t, getBoundaryKey(int(version.ID[0])), key)
		require.Less(t, key, getBoundaryKey(int(version.ID[0])+1))
	})
}
