package blockfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const recordBytes = descriptorBytes + 120

func newRecord(fill byte) Record {
	return Record{Raw: bytes.Repeat([]byte{fill}, 120), PrefixLength: 90}
}

// encodeFile returns the content of a file with newRecord(1) and newRecord(2).
func encodeFile(t testing.TB) []byte {
	path := filepath.Join(t.TempDir(), "blocks")
	file, _, err := Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Append(newRecord(1)))
	require.NoError(t, file.Append(newRecord(2)))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func writeFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "blocks")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestTornLastRecordIsRemoved(t *testing.T) {
	content := encodeFile(t)
	variants := [][]byte{append(bytes.Clone(content[:len(content)-recordBytes]), make([]byte, recordBytes)...)}
	for missing := 1; missing < recordBytes; missing += 3 {
		variants = append(variants, content[:len(content)-missing])
	}
	for _, torn := range variants {
		path := writeFile(t, torn)
		_, _, err := OpenReadOnly(path)
		require.ErrorIs(t, err, errkind.ErrCorrupt)

		file, headers, err := Open(path)
		require.NoError(t, err)
		require.Len(t, headers, 1)
		require.NoError(t, file.Append(newRecord(2)))
		require.NoError(t, file.Close())
		repaired, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, repaired)
	}
}

func TestFlippedBitIsDetected(t *testing.T) {
	content := encodeFile(t)
	for offset := range len(signature) + recordBytes {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1
		file, headers, err := Open(writeFile(t, damaged))
		if err == nil {
			_, err = file.ReadBlock(chainhash.DoubleHashH(headers[0]))
			require.NoError(t, file.Close())
		}
		require.ErrorIs(t, err, errkind.ErrCorrupt, "offset %d", offset)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(encodeFile(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		file, headers, err := Open(writeFile(t, content))
		if err != nil {
			return
		}
		defer file.Close()
		for _, header := range headers {
			if prefix, err := file.ReadPrefix(chainhash.DoubleHashH(header)); err == nil {
				require.True(t, bytes.HasPrefix(prefix, header))
			}
		}
	})
}
