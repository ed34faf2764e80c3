package contracts_test

import (
	"encoding/binary"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts/queryprobe"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// computeDigest returns the digest in the QueriesAnswered event of a runQueries call whose outpoints
// and txids have these answers. It ignores Output.ID, which the contract checks itself. It shares no
// code with the precompile, whose encoding it checks.
func computeDigest(outputs []bitcoin.Output, confirmations []uint32) common.Hash {
	var words [][]byte
	for _, output := range outputs {
		summary := make([]byte, common.HashLength)
		if output.Coinbase {
			summary[10] = 1
		}
		summary[11] = byte(output.Status)
		binary.BigEndian.PutUint32(summary[12:], uint32(output.SpentHeight))
		binary.BigEndian.PutUint32(summary[16:], output.Confirmations)
		binary.BigEndian.PutUint32(summary[20:], uint32(output.Height))
		binary.BigEndian.PutUint64(summary[24:], output.Value)
		words = append(words, summary, output.ScriptHash[:])
	}
	for _, count := range confirmations {
		words = append(words, common.LeftPadBytes(binary.BigEndian.AppendUint32(nil, count), common.HashLength))
	}
	return crypto.Keccak256Hash(words...)
}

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
		require.EqualValues(t, computeDigest(expected.outputs, expected.confirmations), event.Digest)
		require.EqualValues(t, 2*len(outpoints), f.Chain.Head().Load().QueryCount)
	}
}
