package e2e

import (
	"encoding/json"
	"math/big"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

// With validator 3 down, every block needs the vote of the skewed validator.
func TestSkewedValidatorVotesForTheRightTime(t *testing.T) {
	runInParallel(t)
	const skewedIndex = 2
	devnet := startDevnet(t, t.TempDir())
	key, err := crypto.LoadECDSA(devnet.directory.AccountKeyPath("1"))
	require.NoError(t, err)
	entry := devnet.dialValidator(0)
	network := &lyingNetwork{runningDevnet: devnet, honest: []*client.Client{entry}, key: key}
	devnet.killValidator(3)
	configPath := devnet.killValidator(skewedIndex)
	config, err := node.LoadConfig(configPath)
	require.NoError(t, err)

	for _, config.ClockOffset.Duration = range []time.Duration{time.Hour, -time.Hour} {
		require.NoError(t, configfile.WriteTOML(configPath, config, 0o644))
		network.process = startNodeProcess(t, configPath)

		first := network.transferUntil("a receipt", func() bool { return true })
		last := network.transferUntil("a second of block time", func() bool {
			return getBlockTime(t, entry, nil).After(getBlockTime(t, entry, first.BlockNumber).Add(time.Second))
		})
		require.WithinDuration(t, time.Now(), getBlockTime(t, entry, last.BlockNumber), waitTimeout)
		process.Stop(network.process)
	}
}

func getBlockTime(t *testing.T, entry *client.Client, height *big.Int) time.Time {
	header, err := entry.HeaderByNumber(t.Context(), height)
	require.NoError(t, err)
	return time.Unix(int64(header.Time), 0)
}

func TestNoBlockPrecedesTheGenesisTime(t *testing.T) {
	runInParallel(t)
	_, externalPeers := startExternalChain(t)
	operators := setUpOperators(t, externalPeers, common.Address{1})
	var genesis protocol.Genesis
	require.NoError(t, json.Unmarshal([]byte(operators[0].readFile("genesis.json")), &genesis))
	genesis.Timestamp += 8000
	for _, o := range operators {
		require.NoError(t, configfile.WriteJSON(filepath.Join(o.directory, "genesis.json"), genesis, 0o644))
		o.startNode()
	}
	waitForStatus(t, operators[0].dialReadyNode(), func(status pinapi.NodeStatus) bool { return status.OrderedHeight > 0 })
	require.GreaterOrEqual(t, time.Now().UnixMilli(), int64(genesis.Timestamp))
}
