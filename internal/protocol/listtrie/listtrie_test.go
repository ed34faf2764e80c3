package listtrie

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

type byteList [][]byte

func (l byteList) Len() int                                    { return len(l) }
func (l byteList) EncodeIndex(index int, buffer *bytes.Buffer) { buffer.Write(l[index]) }

// generateList repeats elementLengths.
func generateList(length int, elementLengths ...int) byteList {
	list := make(byteList, length)
	for index := range list {
		list[index] = bytes.Repeat([]byte{byte(index * 37)}, elementLengths[index%len(elementLengths)])
	}
	return list
}

// These lengths cover each change of the trie's shape. Elements of 1 byte give embedded leaves and branches.
func TestRootMatchesGoEthereumAtEveryLength(t *testing.T) {
	lengths := []int{511, 512, 513, 514, 4095, 4096, 4097, 4098, 65_536, 65_537, 65_538}
	for length := range 300 {
		lengths = append(lengths, length)
	}
	for _, length := range lengths {
		for _, elementLength := range []int{1, 40} {
			list := generateList(length, elementLength)
			require.Equal(t, types.DeriveSha(list, trie.NewStackTrie(nil)), BuildTrie(list).Root, "%d elements of %d bytes", length, elementLength)
		}
	}
}

func TestGrowingListHasTheRootAndProofsOfGoEthereum(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		elementLengths := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(1, 60), rapid.IntRange(1, maxChunkBytes/4)), 1, 20).Draw(t, "element lengths")
		list, builder := generateList(rapid.IntRange(1, 600).Draw(t, "length"), elementLengths...), NewBuilder(0)
		for length := 0; length < len(list); {
			length = rapid.IntRange(length, len(list)).Draw(t, "prefix length")
			builder.AddElements(list[:length])
		}
		built, reference := builder.FinishTrie(), trie.NewEmpty(nil)
		require.Equal(t, types.DeriveSha(list, &copyingTrie{reference}), built.Root)

		index := rapid.IntRange(0, len(list)-1).Draw(t, "index")
		var proof trienode.ProofList
		require.NoError(t, reference.Prove(rlp.AppendUint64(nil, uint64(index)), &proof))
		var actual trienode.ProofList
		for _, node := range built.AppendProofNodes(nil, index) {
			actual = append(actual, node)
		}
		require.Equal(t, proof, actual)
	})
}

// copyingTrie is a types.ListHasher. A trie.Trie would retain the buffer that DeriveSha reuses.
type copyingTrie struct{ *trie.Trie }

func (t *copyingTrie) Reset()                         {}
func (t *copyingTrie) Update(key, value []byte) error { return t.Trie.Update(key, bytes.Clone(value)) }
