package contracts_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts/queryprobe"
	"github.com/pinchain/pinchain/internal/lend"
)

func TestQueryProbeDigestIsIndependentOfBatching(t *testing.T) {
	f, probe := newFixture(t), queryprobe.NewQueryProbe()
	deployment, err := lend.Deploy(t.Context(), f.Node, f.Accounts[0].Key, lend.DefaultParameters(f.Keys[0].Anchor.PubKey()))
	require.NoError(t, err)
	address := f.ExecuteCalls(0, nil, common.FromHex(queryprobe.QueryProbeMetaData.Bin))[0].ContractAddress
	outpoints := append(f.mineOutputs(), wire.OutPoint{})
	expected := f.computeAnswers(t, outpoints)
	for singleCount := range uint32(len(outpoints) + 1) {
		accounts := make([]common.Address, singleCount%2)
		input := probe.PackRunQueries(deployment.Lend, accounts, queryprobe.PackOutpoints(outpoints), singleCount, expected.txids, singleCount)
		logs := f.ExecuteCalls(0, &address, input)[0].Logs
		require.Len(t, logs, len(accounts)+1)
		event, err := probe.UnpackQueriesAnsweredEvent(logs[len(accounts)])
		require.NoError(t, err)
		require.EqualValues(t, queryprobe.ComputeDigest(expected.outputs, expected.confirmations), event.Digest)
		require.EqualValues(t, 2*len(outpoints), f.Chain.Head().Load().QueryCount)
	}
}
