package commitment

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/state/lthash"
)

// setHash adapts the chosen design.
type setHash struct{ lthash.Sum }

func (h *setHash) UpdateWord(key, previous, current common.Hash) {
	if previous != (common.Hash{}) {
		h.RemoveElement(abiword.Join(key, previous))
	}
	h.InsertElement(abiword.Join(key, current))
}

func (h *setHash) ComputeRoot() common.Hash { return h.ComputeDigest() }

var constructors = map[string]func() Commitment{
	"EthereumTrie": NewEthereumTrie,
	"BinaryTree":   NewBinaryTree,
	"LtHash":       func() Commitment { return new(setHash) },
}

func TestRootDependsOnlyOnContent(t *testing.T) {
	const wordCount uint64 = 100
	for name, newCommitment := range constructors {
		direct, updated := newCommitment(), newCommitment()
		for index := range wordCount {
			direct.UpdateWord(abiword.FromUint(index), common.Hash{}, common.MaxHash)
			updated.UpdateWord(abiword.FromUint(wordCount-1-index), common.Hash{}, common.Hash{1})
		}
		for index := range wordCount {
			require.NotEqual(t, direct.ComputeRoot(), updated.ComputeRoot(), name)
			updated.UpdateWord(abiword.FromUint(index), common.Hash{1}, common.MaxHash)
		}
		require.Equal(t, direct.ComputeRoot(), updated.ComputeRoot(), name)
	}
}

// BenchmarkBlock times the root of a block that changes 2,500 random words of 5 million.
func BenchmarkBlock(b *testing.B) {
	const wordCount, changeCount uint64 = 5_000_000, 2500
	for name, newCommitment := range constructors {
		b.Run(name, func(b *testing.B) {
			commitment, start := newCommitment(), time.Now()
			for index := range wordCount {
				commitment.UpdateWord(abiword.FromUint(index), common.Hash{}, common.MaxHash)
			}
			commitment.ComputeRoot()
			buildTime := time.Since(start)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			for b.Loop() {
				for range changeCount {
					commitment.UpdateWord(abiword.FromUint(rand.N(wordCount)), common.MaxHash, abiword.FromUint(rand.Uint64()))
				}
				commitment.ComputeRoot()
			}
			b.ReportMetric(buildTime.Seconds(), "build-s")
			b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		})
	}
}
