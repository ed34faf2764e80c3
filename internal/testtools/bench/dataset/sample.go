package dataset

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/powsim/mining"
)

const (
	// maxSampleCount is the approximate limit of Dataset.UnspentSample. Its records lie on nearly every
	// 4 KiB page of an index of 40 million outputs.
	maxSampleCount = 4_000_000
	// sampleWindowBlocks bounds the memory of sampling. Dataset.SpentSample covers that many blocks at the tip.
	sampleWindowBlocks = 4096
	outpointBytes      = chainhash.HashSize + 4
)

// OutpointList is a sequence of outpoints, each a txid and a big-endian index. Gob decodes it at
// the speed of a copy, unlike a []wire.OutPoint.
type OutpointList []byte

// Len returns the number of outpoints.
func (l OutpointList) Len() int { return len(l) / outpointBytes }

// Get returns the outpoint at index.
func (l OutpointList) Get(index int) wire.OutPoint {
	entry := l[index*outpointBytes:]
	return wire.OutPoint{Hash: chainhash.Hash(entry), Index: binary.BigEndian.Uint32(entry[chainhash.HashSize:])}
}

func (l *OutpointList) addOutpoint(outpoint wire.OutPoint) {
	*l = binary.BigEndian.AppendUint32(append(*l, outpoint.Hash[:]...), outpoint.Index)
}

// sampleOutputs sets UnspentSample and SpentSample, in random order. Whether an outpoint is sampled
// depends on its bytes alone, so the blocks that create and spend it agree.
func (d *Dataset) sampleOutputs(ctx context.Context, history *powsim.History) error {
	blocks, err := powsim.OpenHistoryBlocks(d.directory.HistoryDirectory())
	if err != nil {
		return err
	}
	defer blocks.Close()
	stride := uint64(history.UnspentOutputCount/maxSampleCount + 1)
	var created []wire.OutPoint
	isSpent := make(map[wire.OutPoint]bool)
	blockCount := int(history.Tip().Height)
	for start, end := 0, (blockCount-1)%sampleWindowBlocks+1; start < blockCount; start, end = end, end+sampleWindowBlocks {
		createdByBlock, spentByBlock := make([][]wire.OutPoint, end-start), make([][]wire.OutPoint, end-start)
		if err := concurrency.RunParallel(ctx, end-start, runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
			block, err := parseHistoryBlock(blocks, history.BlockAt(bitcoin.Height(start+index+1)).Hash)
			if err == nil {
				createdByBlock[index], spentByBlock[index] = sampleBlock(block, stride)
			}
			return err
		}); err != nil {
			return err
		}
		created = append(slices.DeleteFunc(created, func(outpoint wire.OutPoint) bool { return isSpent[outpoint] }), slices.Concat(createdByBlock...)...)
		clear(isSpent)
		for _, outpoint := range slices.Concat(spentByBlock...) {
			isSpent[outpoint] = true
		}
	}
	for _, index := range rand.New(rand.NewPCG(d.Config.Seed, 1)).Perm(len(created)) {
		if outpoint := created[index]; isSpent[outpoint] {
			d.SpentSample.addOutpoint(outpoint)
		} else {
			d.UnspentSample.addOutpoint(outpoint)
		}
	}
	return nil
}

func parseHistoryBlock(blocks powsim.HistoryBlocks, hash chainhash.Hash) (*rawblock.Block, error) {
	stored, err := blocks.ReadBlock(hash)
	if err != nil {
		return nil, err
	}
	raw, err := mining.RemoveWitnesses(stored.Raw)
	if err != nil {
		return nil, err
	}
	return rawblock.Parse(raw)
}

// sampleBlock returns about one in stride of the outputs that block creates, and of those that it spends.
func sampleBlock(block *rawblock.Block, stride uint64) (created, spent []wire.OutPoint) {
	appendIfSampled := func(sample []wire.OutPoint, outpoint wire.OutPoint) []wire.OutPoint {
		if (binary.LittleEndian.Uint64(outpoint.Hash[8:])+uint64(outpoint.Index))%stride != 0 {
			return sample
		}
		return append(sample, outpoint)
	}
	for position := range block.Transactions {
		transaction := &block.Transactions[position]
		for vout := range block.GetOutputs(transaction) {
			created = appendIfSampled(created, wire.OutPoint{Hash: transaction.Txid, Index: uint32(vout)})
		}
	}
	for _, input := range block.Inputs[1:] { // The first is the coinbase's.
		spent = appendIfSampled(spent, input.Outpoint)
	}
	return created, spent
}

// ListOutpoints returns the outputs that block creates, and those that it spends.
func ListOutpoints(block *wire.MsgBlock) (created, spent []wire.OutPoint) {
	for _, transaction := range block.Transactions {
		txid := transaction.TxHash()
		for index := range transaction.TxOut {
			created = append(created, wire.OutPoint{Hash: txid, Index: uint32(index)})
		}
		if blockchain.IsCoinBaseTx(transaction) {
			continue
		}
		for _, input := range transaction.TxIn {
			spent = append(spent, input.PreviousOutPoint)
		}
	}
	return created, spent
}
