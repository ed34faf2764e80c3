package traffic

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/btcsuite/btcd/btcutil/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// model checks batches against an explicit unspent set.
type model struct {
	t       require.TestingT
	random  *rand.Rand
	unspent map[wire.OutPoint]*wire.TxOut
	heights map[chainhash.Hash]int
	blocks  []*Outputs
	cursors Cursors
	profile Profile
}

func newSeededModel(t require.TestingT, outputCount int, seed uint64) *model {
	root := Coin{Value: 1e11, Tag: 3}
	m := &model{
		t:       t,
		random:  rand.New(rand.NewPCG(seed, 0)),
		unspent: map[wire.OutPoint]*wire.TxOut{root.Outpoint: wire.NewTxOut(root.Value, root.Tag.BuildOutputScript())},
		heights: make(map[chainhash.Hash]int),
	}
	seeder := NewSeeder([]Coin{root}, outputCount, m.random)
	for range seeder.CountRemainingBatches() + 1 {
		m.applyBatch(seeder.BuildBatch(bitcoin.Height(len(m.blocks))), blockchain.MaxBlockWeight)
	}
	return m
}

func (m *model) applyBatch(batch Batch, maxWeight int64) {
	require.Equal(m.t, &batch.Created, batch.Encoding.ListOutputs())
	require.True(m.t, bytes.Equal(batch.Encoding, AppendUnpacked(nil, batch.Encoding.Pack())))
	var weight int64
	var withoutWitnesses bytes.Buffer
	witnessHashes, previousCount := batch.Encoding.AppendWitnessHashes(nil), len(m.unspent)
	for position, transaction := range m.decodeBatch(batch) {
		require.Equal(m.t, *transaction.Hash(), batch.Txids[position])
		require.Equal(m.t, *transaction.WitnessHash(), witnessHashes[position])
		require.NoError(m.t, transaction.MsgTx().SerializeNoWitness(&withoutWitnesses))
		var fee int64
		for _, input := range transaction.MsgTx().TxIn {
			spent := m.unspent[input.PreviousOutPoint]
			require.NotNil(m.t, spent)
			if len(spent.PkScript) != shortScriptBytes {
				require.Len(m.t, input.Witness, 1)
				require.Equal(m.t, spent.PkScript[2:], chainhash.HashB(input.Witness[0]))
			}
			delete(m.unspent, input.PreviousOutPoint)
			fee += spent.Value
		}
		for index, output := range transaction.MsgTx().TxOut {
			require.GreaterOrEqual(m.t, output.Value, int64(0))
			m.unspent[wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(index)}] = output
			fee -= output.Value
		}
		require.Zero(m.t, fee)
		weight += blockchain.GetTransactionWeight(transaction)
		m.heights[*transaction.Hash()] = len(m.blocks)
	}
	require.LessOrEqual(m.t, weight, maxWeight)
	require.Equal(m.t, batch.Growth, len(m.unspent)-previousCount)
	require.True(m.t, bytes.Equal(withoutWitnesses.Bytes(), batch.Encoding.AppendWithoutWitnesses(nil)))
	m.blocks, m.cursors = append(m.blocks, &batch.Created), batch.Cursors
}

func (m *model) decodeBatch(batch Batch) (transactions []*btcutil.Tx) {
	for reader := bytes.NewReader(batch.Encoding); reader.Len() > 0; {
		var message wire.MsgTx
		require.NoError(m.t, message.Deserialize(reader))
		transactions = append(transactions, btcutil.NewTx(&message))
	}
	return transactions
}

func (m *model) generateBatch(transactionCount int, maxWeight int64) []*btcutil.Tx {
	batch, err := Generate(Request{
		Height: bitcoin.Height(len(m.blocks)), ParentCursors: m.cursors, TransactionCount: transactionCount, MaxWeight: maxWeight, Random: m.random,
		Profile: m.profile, LoadOutputs: func(height bitcoin.Height) (*Outputs, error) { return m.blocks[height], nil },
	})
	require.NoError(m.t, err)
	m.applyBatch(batch, maxWeight)
	return m.decodeBatch(batch)
}

func TestUnspentSetKeepsItsSize(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		outputCount := rapid.IntRange(0, 200).Draw(t, "outputCount")
		m := newSeededModel(t, outputCount, rapid.Uint64().Draw(t, "seed"))
		for _, transactionCount := range rapid.SliceOfN(rapid.IntRange(0, 60), 1, 6).Draw(t, "transactionCounts") {
			require.Len(t, m.generateBatch(transactionCount, blockchain.MaxBlockWeight), transactionCount)
			m.generateBatch(transactionCount, rapid.Int64Range(0, 3*maxPairWeight).Draw(t, "maxWeight"))
			require.Len(t, m.unspent, max(outputCount, minOutputCount))
		}
	})
}

func TestFullBlockSpendsOldAndRecentOutputs(t *testing.T) {
	m := newSeededModel(t, 30_000, 1)
	seededHeight := len(m.blocks)
	m.generateBatch(MaxTransactionsPerBlock, blockchain.MaxBlockWeight)
	batch := m.generateBatch(MaxTransactionsPerBlock, blockchain.MaxBlockWeight)
	require.Len(t, batch, MaxTransactionsPerBlock)

	var seededCount, previousBlockCount, sameBlockCount int
	for _, transaction := range batch {
		for _, input := range transaction.MsgTx().TxIn {
			switch m.heights[input.PreviousOutPoint.Hash] {
			case seededHeight + 1:
				sameBlockCount++
			case seededHeight:
				previousBlockCount++
			default:
				seededCount++
			}
		}
	}
	require.InEpsilon(t, 2*MaxTransactionsPerBlock, seededCount+previousBlockCount+sameBlockCount, 0.03)
	require.Greater(t, min(seededCount, previousBlockCount, sameBlockCount), 400)
	scripts := make(map[string]bool)
	for _, output := range m.unspent {
		scripts[string(output.PkScript)] = true
	}
	require.Equal(t, 30_000, len(scripts))
}

func TestProfileSelectsShapesSpendAgeAndAddressReuse(t *testing.T) {
	countLiveInputs := func(spendAge string) (count int) {
		m := newSeededModel(t, 16_000, 1)
		m.profile = Profile{Shapes: "wide", SpendAge: spendAge, AddressReuse: 1}
		seededHeight, scripts := len(m.blocks), make(map[string]bool)
		for _, transaction := range m.generateBatch(2000, blockchain.MaxBlockWeight) {
			message := transaction.MsgTx()
			require.Equal(t, 1+maxOutputCount, len(message.TxIn)+len(message.TxOut))
			scripts[string(message.TxOut[0].PkScript)] = true
			for _, input := range message.TxIn {
				if m.heights[input.PreviousOutPoint.Hash] == seededHeight {
					count++
				}
			}
		}
		require.Less(t, len(scripts), 1500)
		require.Len(t, m.unspent, 16_000)
		return count
	}
	require.Less(t, countLiveInputs("old"), countLiveInputs("recent"))
}

func TestExtremeShapesNeverLoseOutputsOfASmallSetOrExceedTheWeight(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		m := newSeededModel(t, rapid.IntRange(0, 200).Draw(t, "outputCount"), rapid.Uint64().Draw(t, "seed"))
		initialCount := len(m.unspent)
		for _, maxWeight := range rapid.SliceOfN(rapid.Int64Range(0, 4*maxPairWeight), 4, 8).Draw(t, "maxWeights") {
			if m.profile.Shapes = extremeShapes; len(m.blocks)%4 == 3 { // The consolidation fits, but lacks inputs.
				maxWeight = blockchain.MaxBlockWeight
			}
			m.generateBatch(1, maxWeight)
			m.profile.Shapes = Mixed
			require.Len(t, m.generateBatch(2, blockchain.MaxBlockWeight), 2)
			m.generateBatch(0, 0)
		}
		require.GreaterOrEqual(t, len(m.unspent), initialCount)
	})
}

func TestChainWithoutBackgroundOutputsReadsOnlyRecentBlocks(t *testing.T) {
	request := Request{TransactionCount: 20, MaxWeight: 1 << 20, Random: rand.New(rand.NewPCG(1, 1))}
	request.LoadOutputs = func(height bitcoin.Height) (*Outputs, error) {
		require.Equal(t, request.Height-1, height)
		return &Outputs{}, nil
	}
	for request.Height = 1; request.Height < 10; request.Height++ {
		batch, err := Generate(request)
		require.NoError(t, err)
		require.Empty(t, batch.Txids)
		request.ParentCursors = batch.Cursors
	}
}
