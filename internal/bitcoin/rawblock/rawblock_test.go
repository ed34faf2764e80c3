package rawblock_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/mining"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func newOutput(value int64, hashByte byte) *wire.TxOut {
	return wire.NewTxOut(value, append([]byte{txscript.OP_0, txscript.OP_DATA_32}, bytes.Repeat([]byte{hashByte}, 32)...))
}

// buildBlock returns a coinbase and transactionCount transactions with 2 inputs and 2 outputs.
func buildBlock(transactionCount int) *wire.MsgBlock {
	chain := bitcointest.NewChain(1)
	block := chain.MineBlock(chain.Genesis).Copy()
	for index := range uint32(transactionCount) {
		inputs := []wire.OutPoint{{Index: 2 * index}, {Index: 2*index + 1}}
		block.Transactions = append(block.Transactions, bitcointest.NewTransaction(inputs, newOutput(1, 0), newOutput(2, byte(index%4))))
	}
	return block
}

func requireSameAsBtcd(t *testing.T, raw []byte) {
	var expected wire.MsgBlock
	reader := bytes.NewReader(raw)
	actual, err := rawblock.Parse(raw)
	if expected.DeserializeNoWitness(reader) != nil || reader.Len() > 0 {
		require.ErrorIs(t, err, errkind.ErrInvalid)
		return
	}
	require.NoError(t, err)
	require.Equal(t, expected.BlockHash(), actual.Hash)
	require.Len(t, actual.Transactions, len(expected.Transactions))
	for index, message := range expected.Transactions {
		transaction := &actual.Transactions[index]
		require.Equal(t, message.TxHash(), transaction.Txid)
		require.Equal(t, message.TxHash(), actual.DecodeTransaction(transaction).TxHash())
		require.True(t, slices.EqualFunc(message.TxIn, actual.GetInputs(transaction), func(a *wire.TxIn, b rawblock.Input) bool {
			return a.PreviousOutPoint == b.Outpoint
		}))
		require.True(t, slices.EqualFunc(message.TxOut, actual.GetOutputs(transaction), func(a *wire.TxOut, b rawblock.Output) bool {
			return a.Value == b.Value && bytes.Equal(a.PkScript, actual.GetScript(b))
		}))
	}
	_, _ = actual.CheckCommitment(), actual.CheckStructure() // Neither may panic.
}

func TestParseAgreesWithBtcdOnEveryTruncationAndCountPrefix(t *testing.T) {
	block := buildBlock(2)
	block.Transactions[1].TxOut[0].PkScript = make([]byte, 0xfd)
	raw := bitcointest.EncodeBlock(block)
	for offset := range raw {
		requireSameAsBtcd(t, raw[:offset+1])
		for _, replacement := range [][]byte{{0}, {0xfc}, {0xff}, {0xfd, raw[offset], 0}, {0xfe, raw[offset], 0, 0, 0}} {
			requireSameAsBtcd(t, slices.Concat(raw[:offset], replacement, raw[offset+1:]))
		}
	}
	block.Transactions[1].TxIn[0].SignatureScript = make([]byte, 1<<16)
	requireSameAsBtcd(t, bitcointest.EncodeBlock(block))
}

func FuzzParse(f *testing.F) {
	f.Add(bitcointest.EncodeBlock(buildBlock(3)))
	f.Add(bitcointest.EncodeBlock(&wire.MsgBlock{Transactions: slices.Repeat([]*wire.MsgTx{{}}, 20_000)}))
	f.Add(bitcointest.EncodeBlock(&wire.MsgBlock{Transactions: []*wire.MsgTx{{TxOut: slices.Repeat([]*wire.TxOut{{}}, 20_000)}}}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		// Appending allocates up to 6 times the final size of Outputs, which has 16 bytes for 9 of input.
		_ = costtest.Limit{BaseBytes: 64 << 10, BytesPerInputByte: 14}.Check(t, len(raw), func() error {
			block, err := rawblock.Parse(raw)
			if err != nil {
				return err
			}
			return errors.Join(block.CheckCommitment(), block.CheckStructure())
		})
		requireSameAsBtcd(t, raw)
	})
}

func TestCheckStructureAgreesWithBtcd(t *testing.T) {
	const maxSigOpCount = blockchain.MaxBlockSigOpsCost / blockchain.WitnessScaleFactor
	setSize := func(b *wire.MsgBlock, size int) {
		output := b.Transactions[1].TxOut[0]
		output.PkScript = make([]byte, size)
		output.PkScript = output.PkScript[b.SerializeSizeStripped()-size:]
	}
	setSigOpCount := func(b *wire.MsgBlock, count int) {
		b.Transactions[1].TxIn[1].SignatureScript = []byte{txscript.OP_CHECKSIG}
		b.Transactions[2].TxOut[1].PkScript = bytes.Repeat([]byte{txscript.OP_CHECKSIG}, count-1)
	}
	for name, test := range map[string]struct {
		isValid bool
		edit    func(*wire.MsgBlock)
	}{
		"largest size":          {true, func(b *wire.MsgBlock) { setSize(b, blockchain.MaxBlockBaseSize) }},
		"oversized":             {false, func(b *wire.MsgBlock) { setSize(b, blockchain.MaxBlockBaseSize+1) }},
		"most sigops":           {true, func(b *wire.MsgBlock) { setSigOpCount(b, maxSigOpCount) }},
		"too many sigops":       {false, func(b *wire.MsgBlock) { setSigOpCount(b, maxSigOpCount+1) }},
		"no coinbase":           {false, func(b *wire.MsgBlock) { b.Transactions = b.Transactions[1:] }},
		"null outpoint":         {false, func(b *wire.MsgBlock) { b.Transactions[2].TxIn[1] = b.Transactions[0].TxIn[0] }},
		"second coinbase":       {false, func(b *wire.MsgBlock) { b.Transactions[2].TxIn = b.Transactions[0].TxIn }},
		"short coinbase script": {false, func(b *wire.MsgBlock) { b.Transactions[0].TxIn[0].SignatureScript = make([]byte, 1) }},
		"long coinbase script":  {false, func(b *wire.MsgBlock) { b.Transactions[0].TxIn[0].SignatureScript = make([]byte, 101) }},
		"no input":              {false, func(b *wire.MsgBlock) { b.Transactions[2].TxIn = nil }},
		"no output":             {false, func(b *wire.MsgBlock) { b.Transactions[2].TxOut = nil }},
		"negative value":        {false, func(b *wire.MsgBlock) { b.Transactions[2].TxOut[1].Value = -1 }},
		"largest total value":   {true, func(b *wire.MsgBlock) { b.Transactions[2].TxOut[1].Value = btcutil.MaxSatoshi - 1 }},
		"excessive total value": {false, func(b *wire.MsgBlock) { b.Transactions[2].TxOut[1].Value = btcutil.MaxSatoshi }},
	} {
		block := buildBlock(2)
		test.edit(block)
		block.Header.MerkleRoot = blockchain.CalcMerkleRoot(btcutil.NewBlock(block).Transactions(), false)
		mining.SolveHeader(&block.Header)
		sanityErr := blockchain.CheckBlockSanity(btcutil.NewBlock(block), blockchain.CompactToBig(block.Header.Bits), blockchain.NewMedianTime())
		require.Equal(t, test.isValid, sanityErr == nil, "%s: %v", name, sanityErr)
		parsed := bitcointest.ParseBlock(block)
		require.NoError(t, parsed.CheckCommitment(), name)
		require.Equal(t, test.isValid, parsed.CheckStructure() == nil, name)
	}
}

func TestFilterTransactionsKeepsThoseWithAMatchingOutput(t *testing.T) {
	block := buildBlock(7)
	filtered := bitcointest.ParseBlock(block).FilterTransactions(func(script []byte) bool { return bytes.Equal(script, block.Transactions[3].TxOut[1].PkScript) })
	block.Transactions = []*wire.MsgTx{block.Transactions[3], block.Transactions[7]}
	require.Equal(t, bitcointest.EncodeBlock(block), bitcointest.EncodeBlock(filtered))
}

func BenchmarkParseAndCheck(b *testing.B) {
	block := buildBlock(4000)
	block.Header.MerkleRoot = blockchain.CalcMerkleRoot(btcutil.NewBlock(block).Transactions(), false)
	mining.SolveHeader(&block.Header)
	raw := bitcointest.EncodeBlock(block)
	b.Run("rawblock", func(b *testing.B) {
		for b.Loop() {
			parsed, err := rawblock.Parse(raw)
			require.NoError(b, err)
			require.NoError(b, parsed.CheckCommitment())
			require.NoError(b, parsed.CheckStructure())
		}
	})
	b.Run("btcd", func(b *testing.B) {
		for b.Loop() {
			decoded, err := btcutil.NewBlockFromBytes(raw)
			require.NoError(b, err)
			require.NoError(b, blockchain.CheckBlockSanity(decoded, blockchain.CompactToBig(block.Header.Bits), blockchain.NewMedianTime()))
		}
	})
}
