package shardstore

import (
	"bufio"
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func encodeUndoFile(t testing.TB, header UndoHeader, versions []recordstore.Version) []byte {
	var content bytes.Buffer
	writer := &undoWriter{header: header, buffer: bufio.NewWriter(&content)}
	for index := range versions {
		writer.addVersion(&versions[index])
	}
	require.NoError(t, writer.writeFooter())
	return content.Bytes()
}

func listUndoVersions() []recordstore.Version {
	return []recordstore.Version{
		{Record: recordstore.Record{Value: 5, Height: 2, SpentHeight: 3, Coinbase: true}, Branch: 1},
		{Record: recordstore.Record{Height: 4, Unspendable: true}},
	}
}

func TestUndoFileDetectsEveryFlippedByteAndTruncation(t *testing.T) {
	expectedHeader := UndoHeader{Number: 7, FloorHeight: 9}
	content := encodeUndoFile(t, expectedHeader, listUndoVersions())
	header, versions, err := decodeUndoFile(7, content)
	require.NoError(t, err)
	require.Equal(t, expectedHeader, header)
	require.Equal(t, listUndoVersions(), versions)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			_, _, err := decodeUndoFile(7, damaged)
			require.ErrorIs(t, err, errkind.ErrCorrupt, "offset %d", offset)
		}
	}
}

func FuzzDecodeUndoFile(f *testing.F) {
	f.Add(encodeUndoFile(f, UndoHeader{Number: 7}, listUndoVersions()))
	f.Fuzz(func(t *testing.T, content []byte) {
		if header, versions, err := decodeUndoFile(7, content); err == nil {
			require.Len(t, encodeUndoFile(t, header, versions), len(content))
		}
	})
}
