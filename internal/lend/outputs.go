package lend

import (
	"context"
	"encoding/binary"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

const (
	// maxTransactionOutputs outputs of 9 bytes fill an external block.
	maxTransactionOutputs = 1_000_000 / 9
	// outputBatchLength queries need under 2 million gas.
	outputBatchLength = 4096
	// summaryStatusOffset is the byte with the status in the first word of a result of getOutputBatch.
	summaryStatusOffset = 11
)

// GetReorg returns the reorg of the pin at index.
func (r *Reader) GetReorg(ctx context.Context, index uint64) (contracts.IExternalChainReorg, error) {
	return readContract(ctx, r.node, system.Address, externalBinding.PackGetReorg(index), externalBinding.UnpackGetReorg)
}

// FindLowestFork returns the lowest fork point of the reorgs from the block at localHeight on, or else the height of the pin.
func (r *Reader) FindLowestFork(ctx context.Context, localHeight uint64) (bitcoin.Height, error) {
	pin, err := r.GetPin(ctx)
	forkHeight := pin.Height
	for count := pin.ReorgCount; count > 0; count-- {
		reorg, err := r.GetReorg(ctx, count-1)
		if err != nil {
			return 0, err
		} else if reorg.LocalHeight < localHeight {
			break
		}
		forkHeight = min(forkHeight, reorg.ForkHeight)
	}
	return bitcoin.Height(forkHeight), err
}

// GetConfirmations returns the confirmations of txid at the pin, or 0 if all of its outputs are absent.
func (r *Reader) GetConfirmations(ctx context.Context, txid chainhash.Hash) (uint32, error) {
	result, err := readContract(ctx, r.node, system.Address, externalBinding.PackGetConfirmations(bitcoin.ToDisplayOrder(txid)), externalBinding.UnpackGetConfirmations)
	return result.Confirmations, err
}

// ListPinnedOutputs returns the outputs of txid that are not absent at the pin. No query tells their count,
// so it asks for every index that a transaction can have.
func (r *Reader) ListPinnedOutputs(ctx context.Context, txid chainhash.Hash) (outpoints []wire.OutPoint, _ error) {
	for firstVout := uint32(0); firstVout < maxTransactionOutputs; firstVout += outputBatchLength {
		candidates := make([]wire.OutPoint, outputBatchLength)
		for offset := range candidates {
			candidates[offset] = wire.OutPoint{Hash: txid, Index: firstVout + uint32(offset)}
		}
		pinned, err := r.filterPinnedOutputs(ctx, candidates)
		if err != nil {
			return nil, err
		}
		outpoints = append(outpoints, pinned...)
	}
	return outpoints, nil
}

// filterPinnedOutputs returns, with one read, those of at most outputBatchLength candidates that are not absent at the pin.
func (r *Reader) filterPinnedOutputs(ctx context.Context, candidates []wire.OutPoint) (outpoints []wire.OutPoint, _ error) {
	var queries []byte
	for _, candidate := range candidates {
		displayTxid := bitcoin.ToDisplayOrder(candidate.Hash)
		queries = binary.BigEndian.AppendUint32(append(queries, displayTxid[:]...), candidate.Index)
	}
	words, err := readContract(ctx, r.node, system.Address, externalBinding.PackGetOutputBatch(queries), externalBinding.UnpackGetOutputBatch)
	if err != nil {
		return nil, err
	}
	for index := range min(len(words)/2, len(candidates)) {
		if bitcoin.Status(words[2*index][summaryStatusOffset]) != bitcoin.StatusAbsent {
			outpoints = append(outpoints, candidates[index])
		}
	}
	return outpoints, nil
}
