package bitcoin

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

func TestNetworksHaveTheirGenesisBlockMagicAndInterval(t *testing.T) {
	const regtestGenesis = "0f9188f13cb7b2c71f2a335e3a4fc328bf5beb436012afca590b1a11466e2206"
	for network, expected := range map[Network]struct {
		genesisHash string
		magic       wire.BitcoinNet
		interval    time.Duration
	}{
		Mainnet:  {"000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f", 0xd9b4bef9, 10 * time.Minute},
		Signet:   {"00000008819873e925422c1ff0f99f7cc9bbb232af63a077a480a3633bee1ef6", 0x40cf030a, 10 * time.Minute},
		Testnet4: {"00000000da84f2bafbbc53dee25a72ae507ff4914b867c565be350b0da8bf043", 0x283f161c, 10 * time.Minute},
		Regtest:  {regtestGenesis, 0xdab5bffa, 2 * time.Second},
		Retarget: {regtestGenesis, 0x74677472, 2 * time.Second},
	} {
		params, err := network.Params()
		require.NoError(t, err)
		require.Equal(t, network, Network(params.Name))
		require.Equal(t, expected.genesisHash, params.GenesisBlock.BlockHash().String())
		require.Equal(t, expected.magic, params.Net)
		require.Equal(t, expected.interval, network.BlockInterval())
	}
}
