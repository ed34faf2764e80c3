package scriptindex

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

var otherOutputCount = flag.Int("scripts.outputs", 4_000_000, "outputs of other scripts in BenchmarkWorstCase")

// hotOutputCount is the number of outputs of the one script that BenchmarkWorstCase queries.
const hotOutputCount = 1_000_000

var hotScript = tag{0x80}

func newRandomKey(random *rand.Rand) (result key) {
	for offset := 0; offset < keyBytes; offset += 8 {
		binary.BigEndian.PutUint64(result[offset:], random.Uint64())
	}
	binary.BigEndian.PutUint32(result[heightOffset:], random.Uint32N(hotOutputCount))
	binary.BigEndian.PutUint32(result[voutOffset:], random.Uint32N(4))
	return result
}

// createWorstVersion returns the most layers that a view can have. The first half add the outputs of hotScript,
// interleaved, and the second half spend all but one in every spacing. Each layer also has otherCount outputs of other scripts.
func createWorstVersion(b *testing.B, spacing, otherCount int) *version {
	directory, _, err := openDirectory(Config{FileSystem: vfs.Default, Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	layerCount, random := getDefaultLimits().maxLayerCount+1, rand.New(rand.NewPCG(1, 1))
	entriesByLayer := make([][]entry, layerCount)
	for index := range hotOutputCount {
		added := entry{newHeightKey(hotScript, bitcoin.Height(index)), random.Uint64N(1e8), 1}
		adding, spending := random.IntN(layerCount/2), layerCount/2+random.IntN(layerCount-layerCount/2)
		if entriesByLayer[adding] = append(entriesByLayer[adding], added); index%spacing != 0 {
			entriesByLayer[spending] = append(entriesByLayer[spending], entry{added.key, added.value, -1})
		}
	}
	result := new(version)
	for _, entries := range entriesByLayer {
		for range otherCount {
			entries = append(entries, entry{newRandomKey(random), random.Uint64N(1e8), 1})
		}
		created, err := directory.createLayer(func() error { return nil }, func(writer *tableWriter) error { return writeSorted(writer, entries) })
		require.NoError(b, err)
		result.layers = append(result.layers, created)
	}
	return result
}

// BenchmarkWorstCase measures the searches that the prices of the precompile must cover.
func BenchmarkWorstCase(b *testing.B) {
	random := rand.New(rand.NewPCG(2, 2))
	large := createWorstVersion(b, 2, *otherOutputCount/(getDefaultLimits().maxLayerCount+1))
	for name, drawScript := range map[string]func() tag{
		"hot script":     func() tag { return hotScript },
		"random scripts": func() tag { return new(newRandomKey(random)).getTag() },
	} {
		b.Run("balance/"+name, func(b *testing.B) {
			for b.Loop() {
				_, err := large.sumOutputs(drawScript(), bitcoin.Height(random.IntN(hotOutputCount)))
				require.NoError(b, err)
			}
		})
	}
	for _, spacing := range []int{1, 17, 100, 300, 1000, 10_000, 100_000, 490_000} {
		source := createWorstVersion(b, spacing, 0)
		for _, count := range []int{1, 100} {
			b.Run(fmt.Sprintf("list/spacing=%d/count=%d", spacing, count), func(b *testing.B) {
				for b.Loop() {
					// The cursor follows an unspent output, and the page has room for its full length where that is possible.
					height := spacing*random.IntN(max(1, hotOutputCount/spacing-count-1)) + 1
					_, err := source.listKeys(hotScript, bitcoin.NewOutputCursor(bitcoin.Height(height), bitcoin.OutputID{}), count+1)
					require.NoError(b, err)
				}
			})
		}
	}
}
