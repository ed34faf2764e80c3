package outputindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
)

func FuzzDecodeCatalog(f *testing.F) {
	chain := bitcointest.NewChain(testSpentWindow)
	config := newConfig(chain.Params, "", testSpentWindow)
	nodes, err := config.Headers.AddHeaders(chain.MineEmptyBlocks(chain.Genesis, 3).ListHeadersAbove(0))
	require.NoError(f, err)
	seed, err := encodeCatalog(catalog{}.addBlocks(config.Headers.Genesis(), nodes[2], 100))
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, metadata []byte) {
		decoded, err := decodeCatalog(metadata, config)
		if err != nil {
			return
		}
		require.True(t, decoded.hasBlock(decoded.findAncestor(nodes[2])))
		encoded, err := encodeCatalog(decoded)
		require.NoError(t, err)
		decodedAgain, err := decodeCatalog(encoded, config)
		require.NoError(t, err)
		require.Equal(t, decoded, decodedAgain)
	})
}
