package replay

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// describeFiles returns the size and modification time of everything under root.
func describeFiles(t *testing.T, root string) (descriptions []string) {
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			descriptions = append(descriptions, fmt.Sprintln(path, info.Size(), info.ModTime()))
		}
		return err
	}))
	return descriptions
}

// runReplay also checks that the node's files are unchanged, and that no scratch data remains.
func (f *fixture) runReplay() (Result, error) {
	lock, err := process.LockDirectory(f.config.Node.DataDirectory) // A node leaves its lock file behind.
	require.NoError(f.t, err)
	require.NoError(f.t, lock.Close())
	root := filepath.Dir(f.config.Node.DataDirectory)
	before := describeFiles(f.t, root)
	result, err := Run(f.t.Context(), f.config)
	require.Equal(f.t, before, describeFiles(f.t, root))
	require.Len(f.t, describeFiles(f.t, f.config.ScratchDirectory), 1)
	return result, err
}

func TestReplayReproducesBlocksThroughAForgottenOrphanedPin(t *testing.T) {
	f := newFixture(t)
	f.appendReorgHistory()
	f.writeNode()
	result, err := f.runReplay()
	require.NoError(t, err)
	require.Equal(t, Result{
		Height: 3, BlockHash: f.blocks[2].Hash(), StateRoot: f.blocks[2].Root(), StoredHeight: 3, CertifiedHeight: 3,
		TransactionCount: 3, QueryCount: 2, ReorgCount: 1,
	}, result)

	f.config.To = 2
	result, err = f.runReplay()
	require.NoError(t, err)
	require.Equal(t, f.blocks[1].Hash(), result.BlockHash)

	f.config.To = 4
	result, _ = f.runReplay()
	require.Equal(t, "height 4 is above the node's last payload, at height 3", result.Error)
}

func TestReplayNamesTheFirstBlockWithAWrongAnswer(t *testing.T) {
	f := newFixture(t)
	f.Config.Views = inflatingViews{f.External}
	f.Reopen()
	f.appendReorgHistory()
	f.writeNode()
	listDifferingFields := func() (names []string) {
		result, err := f.runReplay()
		require.ErrorContains(t, err, "block 2 differs")
		require.EqualValues(t, 1, result.CertifiedHeight)
		for _, difference := range result.Differences {
			names = append(names, difference.Source+" "+difference.Field)
		}
		return names
	}
	require.Equal(t, []string{"stored extraData", "stored hash", "certified hash"}, listDifferingFields())
	require.NoError(t, os.RemoveAll(f.config.Node.DerivedDirectory))
	require.Equal(t, []string{"certified hash"}, listDifferingFields())
}

func TestReplayVerifiesItsInputs(t *testing.T) {
	for name, test := range map[string]struct {
		edit          func(f *fixture)
		expectedError string
	}{
		"pin certificate with a missing signer": {func(f *fixture) {
			f.payloads[2].PinProof.Certificate.Signers[0] &^= 1
			f.payloads[2] = f.payloads[2].Seal()
		}, "payload 3: verify the pin: invalid"},
		"pin proof with a wrong lag header": {func(f *fixture) {
			headers := f.payloads[2].PinProof.Headers
			headers[len(headers)-1] = headers[0]
			f.payloads[2] = f.payloads[2].Seal()
		}, "payload 3: verify the pin: invalid"},
		"body that omits a transaction": {func(f *fixture) {
			f.bodies[f.orphaned] = &wire.MsgBlock{Header: f.orphaned.Header, Transactions: f.orphaned.Transactions[:1]}
		}, "the stored body does not match its header"},
		"missing body": {func(f *fixture) { delete(f.bodies, f.orphaned.Parent) }, "payload 1: the node does not hold external block 101:"},
		"certificate of another block": {func(f *fixture) {
			f.certificates[1].Certificate = f.certificates[0].Certificate
		}, "compare block 2: stored checkpoint certificate: " + errkind.ErrInvalid.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.appendReorgHistory()
			test.edit(f)
			f.writeNode()
			_, err := f.runReplay()
			require.ErrorContains(t, err, test.expectedError)
		})
	}
}

func TestReplayDoesNotDeleteADamagedBody(t *testing.T) {
	f := newFixture(t)
	f.appendReorgHistory()
	f.writeNode()
	require.NoError(t, os.Truncate(filepath.Join(f.config.Node.GetExternalDirectory(), "bodies", f.orphaned.Ref.Hash.String()), 100))
	_, err := f.runReplay()
	require.ErrorContains(t, err, "the node does not hold external block "+f.orphaned.Ref.String())
}

func TestTraceListsEveryQueryOfTheRangeWithItsAnswer(t *testing.T) {
	f := newFixture(t)
	txid, outputID := f.getPaymentTxid(), bitcoin.NewOutputID(wire.OutPoint{Hash: f.payment.TxHash()})
	pinHash, unknown := bitcoin.ToDisplayOrder(f.orphaned.Ref.Hash), [32]byte{1}
	f.appendBlock(f.orphaned, binding.PackGetPin())
	f.appendBlock(nil,
		binding.PackGetOutput(txid, 0),
		binding.PackGetOutputBatch(slices.Concat(txid[:], []byte{0, 0, 0, 9}, txid[:], []byte{0, 0, 0, 0})),
		binding.PackGetOutputByIdBatch([][32]byte{outputID}),
		binding.PackIsUnspentBatch([][32]byte{unknown, outputID}),
		binding.PackGetConfirmations(txid),
		binding.PackGetConfirmationsBatch([][32]byte{unknown}),
		binding.PackIsOnPinnedChain(pinHash),
		binding.PackGetPin(),
		binding.PackGetHeader(255),
		binding.PackSumStoredSpendable(common.Address{1}, common.Hash{}, 1, common.Big3),
	)
	f.appendBlock(f.replacement, binding.PackGetPin())
	f.writeNode()
	var trace strings.Builder
	f.config.From, f.config.To, f.config.QueryTrace = 2, 2, &trace
	_, err := f.runReplay()
	require.NoError(t, err)

	abbreviations := strings.NewReplacer(`"`, "", common.Hash(txid).Hex(), "TXID", common.Hash(outputID).Hex(), "ID",
		common.Hash(pinHash).Hex(), "PIN", common.Hash(unknown).Hex(), "UNKNOWN", common.Hash{}.Hex(), "ZERO",
		common.Hash(sha256.Sum256(f.payment.TxOut[0].PkScript)).Hex(), "SCRIPT", common.Hash{31: 255}.Hex(), "255")
	var queries []string
	for text := range strings.Lines(trace.String()) {
		var line struct {
			traceLine
			Arguments json.RawMessage `json:"arguments"`
			Answer    json.RawMessage `json:"answer"`
		}
		require.NoError(t, json.Unmarshal([]byte(text), &line))
		require.EqualValues(t, 2, line.Height)
		require.Equal(t, f.orphaned.Ref.String(), line.Pin)
		require.Equal(t, f.blocks[1].Transactions()[line.CallIndex].Hash(), line.Transaction)
		queries = append(queries, abbreviations.Replace(fmt.Sprintf("%s %s %s%s", line.Method, line.Arguments, line.Answer, line.Revert)))
	}
	const unspent = "{coinbase:false,confirmations:1,height:102,scriptHash:SCRIPT,spentHeight:0,status:UNSPENT,value:5000}"
	require.Equal(t, []string{
		"getOutput {txid:TXID,vout:0} {coinbase:false,confirmations:1,height:102,outputId:ID,scriptHash:SCRIPT,spentHeight:0,status:UNSPENT,value:5000}",
		"getOutputBatch {txid:TXID,vout:9} {coinbase:false,confirmations:0,height:0,scriptHash:ZERO,spentHeight:0,status:ABSENT,value:0}",
		"getOutputBatch {txid:TXID,vout:0} " + unspent,
		"getOutputByIdBatch {outputId:ID} " + unspent,
		"isUnspentBatch {outputId:UNKNOWN} false",
		"isUnspentBatch {outputId:ID} true",
		"getConfirmations {txid:TXID} {confirmations:1,found:true}",
		"getConfirmationsBatch {txid:UNKNOWN} {confirmations:0,found:false}",
		"isOnPinnedChain {blockHash:PIN} true",
		fmt.Sprintf("getPin {} {blockHash:PIN,height:102,movedAt:%d,reorgCount:0,work:%#x}", f.blocks[0].Time(), f.orphaned.Ref.Work),
		"getHeader {encoded:255} height is above the pin",
		"sumStoredSpendable {minConfirmations:0x3,outputId:ZERO} {excluded:true,value:0x0}",
	}, queries)
}
