package outputindex

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
)

// mainnetAnswers is testdata/mainnet-answers.json, which an independent parser computed.
type mainnetAnswers struct {
	SpentWindow uint32       `json:"spent_window"`
	Pins        []mainnetPin `json:"pins"`
}

type mainnetPin struct {
	Height       bitcoin.Height  `json:"height"`
	Hash         chainhash.Hash  `json:"hash"`
	UnspentCount int             `json:"unspent_count"`
	UnspentValue uint64          `json:"unspent_value"`
	Answers      []mainnetAnswer `json:"answers"`
}

type mainnetAnswer struct {
	Txid          chainhash.Hash `json:"txid"`
	Vout          uint32         `json:"vout"`
	Status        string         `json:"status"`
	Value         uint64         `json:"value"`
	ScriptSHA256  string         `json:"script_sha256"`
	Height        bitcoin.Height `json:"height"`
	Confirmations uint32         `json:"confirmations"`
	Coinbase      bool           `json:"coinbase"`
	SpentHeight   bitcoin.Height `json:"spent_height"`
}

func TestMainnetAnswers(t *testing.T) {
	t.Parallel()
	expected, blocks := loadMainnetAnswers(t), loadMainnetBlocks(t)
	var ids []bitcoin.OutputID
	for _, block := range blocks {
		for _, transaction := range block.MsgBlock().Transactions {
			for vout := range transaction.TxOut {
				ids = append(ids, bitcoin.NewOutputID(bitcointest.GetOutpoint(transaction, vout)))
			}
		}
	}
	config := newConfig(&chaincfg.MainNetParams, t.TempDir(), expected.SpentWindow)
	index, err := Open(config)
	require.NoError(t, err)
	defer index.Close()

	// Each pin is checked as the tip, and again from the base, at the end of the view margin.
	checkedCount, lastHeight := 0, bitcoin.Height(len(blocks)-1)
	for _, block := range blocks[1:] {
		nodes, err := config.Headers.AddHeaders([]wire.BlockHeader{block.MsgBlock().Header})
		require.NoError(t, err)
		require.NoError(t, index.ConnectBlock(PrepareBlock(nodes[0], bitcointest.ParseBlock(block.MsgBlock())), Validate))
		require.NoError(t, index.SetExecutedPin(nodes[0]))
		for _, pin := range expected.Pins {
			if height := nodes[0].Height(); height == pin.Height || height == min(pin.Height+index.limits.viewMargin, lastHeight) {
				view, err := index.GetView(nodes[0].Ancestor(pin.Height))
				require.NoError(t, err)
				requireMainnetTotals(t, view, pin, ids)
				requireMainnetAnswers(t, view, pin.Answers)
				view.Release()
				checkedCount++
			}
		}
	}
	require.Equal(t, 2*len(expected.Pins), checkedCount)
}

func requireMainnetTotals(t *testing.T, view bitcoin.View, expected mainnetPin, ids []bitcoin.OutputID) {
	outputs := make([]bitcoin.Output, len(ids))
	require.NoError(t, view.GetOutputsByID(ids, outputs))
	actual := mainnetPin{Height: view.Pin().Height, Hash: view.Pin().Hash, Answers: expected.Answers}
	for _, output := range outputs {
		if output.Status == bitcoin.StatusUnspent {
			actual.UnspentCount++
			actual.UnspentValue += output.Value
		}
	}
	require.Equal(t, expected, actual)
}

func requireMainnetAnswers(t *testing.T, view bitcoin.View, answers []mainnetAnswer) {
	for _, expected := range answers {
		results, err := queryOutpoints(view, []wire.OutPoint{{Hash: expected.Txid, Index: expected.Vout}})
		require.NoError(t, err)
		output := results[0].byOutpoint
		require.Equal(t, output, results[0].byID)
		if expected.Status == bitcoin.StatusAbsent.String() {
			require.Zero(t, output, "output %s:%d at pin %s", expected.Txid, expected.Vout, view.Pin())
			continue
		}
		require.Equal(t, expected.Confirmations, results[0].confirmations)
		require.Equal(t, expected, mainnetAnswer{
			Txid:          expected.Txid,
			Vout:          expected.Vout,
			Status:        output.Status.String(),
			Value:         output.Value,
			ScriptSHA256:  hex.EncodeToString(output.ScriptHash[:]),
			Height:        output.Height,
			Confirmations: output.Confirmations,
			Coinbase:      output.Coinbase,
			SpentHeight:   output.SpentHeight,
		}, "pin %s", view.Pin())
	}
}

func loadMainnetAnswers(t *testing.T) mainnetAnswers {
	file, err := os.Open(filepath.Join("testdata", "mainnet-answers.json"))
	require.NoError(t, err)
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	var answers mainnetAnswers
	require.NoError(t, decoder.Decode(&answers))
	require.NotEmpty(t, answers.Pins)
	return answers
}

// loadMainnetBlocks returns Bitcoin's first blocks, from genesis, out of btcd's test data. The file
// holds | magic, 4 | length, 4 little-endian | block | for each, and then zero padding.
func loadMainnetBlocks(t *testing.T) []*btcutil.Block {
	directory, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}", "github.com/btcsuite/btcd").Output()
	require.NoError(t, err)
	data, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(directory)), "blockchain", "testdata", "blk_0_to_14131.dat"))
	require.NoError(t, err)
	var blocks []*btcutil.Block
	for wire.BitcoinNet(binary.LittleEndian.Uint32(data)) == wire.MainNet {
		end := 8 + binary.LittleEndian.Uint32(data[4:])
		block, err := btcutil.NewBlockFromBytes(data[8:end])
		require.NoError(t, err)
		blocks, data = append(blocks, block), data[end:]
	}
	return blocks
}
