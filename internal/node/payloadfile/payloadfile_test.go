package payloadfile

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// The crash tests are those of the two stores, in packages simplex and payloadlog.

func newWriter() *Writer {
	return &Writer{Directory: Directory{vfs.NewMem(), "/"}, Catalog: new(Catalog), FileBytes: DefaultFileBytes}
}

func TestPayloadsOfAnyLengthAreReadBack(t *testing.T) {
	writer, source := newWriter(), rand.NewChaCha8([32]byte{})
	var payloads [][]byte
	for _, length := range []int{100_000, 1, 5_000_000, 70_000} {
		payload := make([]byte, length)
		_, _ = source.Read(payload[length/2:]) // It never fails.
		payloads = append(payloads, payload)
	}
	locations, err := writer.AppendPayloads(payloads)
	require.NoError(t, err)
	for index, location := range locations {
		actual, err := writer.Directory.ReadPayload(location)
		require.NoError(t, err)
		require.Equal(t, payloads[index], actual)
	}

	truncated := locations[len(locations)-1]
	truncated.ByteCount++
	_, err = writer.Directory.ReadPayload(truncated)
	require.ErrorIs(t, err, errkind.ErrCorrupt)
}

func TestCatalogForgetsTakenAndOlderPayloads(t *testing.T) {
	writer := newWriter()
	var payloads [][]byte
	for index := range byte(maxCatalogLength + 1) {
		payloads = append(payloads, []byte{index})
	}
	locations, err := writer.AppendPayloads(payloads)
	require.NoError(t, err)
	for _, step := range []struct {
		index   byte
		isFound bool
	}{{0, false}, {5, true}, {5, false}, {4, false}, {maxCatalogLength, true}} {
		taken, found := writer.Catalog.TakeCopy([]byte{step.index})
		require.Equal(t, step.isFound, found, "payload %d", step.index)
		if found {
			require.Equal(t, locations[step.index], taken.Location)
		}
	}
}
