package receiptproof

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/protocol/listtrie"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

type byteList [][]byte

func (l byteList) Len() int                                    { return len(l) }
func (l byteList) EncodeIndex(index int, buffer *bytes.Buffer) { buffer.Write(l[index]) }

// Short values give the tries embedded nodes.
func TestFindValueReturnsExactlyTheElementsOfAList(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		list, repeatCount := make(byteList, rapid.IntRange(1, 600).Draw(t, "length")), rapid.IntRange(1, 20).Draw(t, "repeat count")
		for index := range list {
			list[index] = bytes.Repeat([]byte{byte(index >> 8), byte(index)}, repeatCount)
		}
		built := listtrie.BuildTrie(list)
		var nodes nodeSet
		for index := range list {
			for _, encoding := range built.AppendProofNodes(nil, index) {
				if !slices.ContainsFunc(nodes, func(node hashedNode) bool { return bytes.Equal(node.encoding, encoding) }) {
					nodes = append(nodes, hashedNode{crypto.Keccak256Hash(encoding), encoding})
				}
			}
		}
		for index := range len(list) + 300 {
			if value, err := nodes.findValue(built.Root, uint32(index)); index < len(list) {
				require.NoError(t, err)
				require.Equal(t, list[index], value)
			} else {
				require.ErrorIs(t, err, errNoSuchIndex)
			}
		}
	})
}

func FuzzFindValue(f *testing.F) {
	f.Add(listtrie.BuildTrie(byteList{{1}, {2}, {3}}).AppendProofNodes(nil, 0)[0], uint32(2))
	f.Fuzz(func(t *testing.T, encoding []byte, index uint32) {
		root := hashedNode{crypto.Keccak256Hash(encoding), encoding}
		value, _ := nodeSet{root}.findValue(root.hash, index)
		require.True(t, bytes.Contains(encoding, value))
	})
}
