package verify

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxCachedPages bounds Verifier.ancestorHashes at 4 million hashes.
const maxCachedPages = 4096

// HeaderSource is the part of *client.Client that supplies local headers and epoch proofs. It is not trusted.
type HeaderSource interface {
	GetHeaders(ctx context.Context, firstHeight, count uint64) ([]*types.Header, error)
	EpochSource
}

// PrunedSource is a HeaderSource whose pruned headers come from any of Fallbacks.
type PrunedSource struct {
	HeaderSource
	Fallbacks []HeaderSource
}

// GetReceiptBlock returns the block that holds receipt.
func GetReceiptBlock(receipt *types.Receipt) protocol.Checkpoint {
	return protocol.Checkpoint{Height: protocol.Height(receipt.BlockNumber.Uint64()), BlockHash: receipt.BlockHash}
}

// findAncestorHash returns the hash at height on the chain that ends at block.
func (v *Verifier) findAncestorHash(ctx context.Context, source HeaderSource, block protocol.Checkpoint, height protocol.Height) (common.Hash, error) {
	for block.Height > height {
		hashes, isCached := v.ancestorHashes.Get(block)
		if !isCached {
			headers, err := fetchHeaderPage(ctx, source, block, height)
			if err != nil {
				return common.Hash{}, err
			}
			for _, header := range slices.Backward(headers) {
				hashes = append(hashes, header.ParentHash)
			}
			v.ancestorHashes.Add(block, hashes)
		}
		distance := min(protocol.Height(len(hashes)), block.Height-height)
		block = protocol.Checkpoint{Height: block.Height - distance, BlockHash: hashes[distance-1]}
	}
	return block.BlockHash, nil
}

// fetchHeaderPage returns, lowest first, one page of the hash-linked headers that end at last and
// are above lowerHeight.
func fetchHeaderPage(ctx context.Context, source HeaderSource, last protocol.Checkpoint, lowerHeight protocol.Height) ([]*types.Header, error) {
	count := uint64(min(last.Height-lowerHeight, pinapi.MaxPageLength))
	headers, err := fetchHeaders(ctx, source, last, count)
	pruned, _ := source.(PrunedSource)
	if !client.IsPruned(err) || len(pruned.Fallbacks) == 0 {
		return headers, err
	}
	for _, fallback := range pruned.Fallbacks {
		if headers, err := fetchHeaders(ctx, fallback, last, count); err == nil {
			return headers, nil
		}
	}
	// The fallbacks may lag behind the part of the page that source retains.
	for count /= 2; count > 0 && client.IsPruned(err); count /= 2 {
		headers, err = fetchHeaders(ctx, source, last, count)
	}
	return headers, err
}

func fetchHeaders(ctx context.Context, source HeaderSource, last protocol.Checkpoint, count uint64) ([]*types.Header, error) {
	headers, err := source.GetHeaders(ctx, uint64(last.Height)-count+1, count)
	if err != nil {
		return nil, err
	}
	if uint64(len(headers)) != count {
		return nil, errkind.Unavailablef("the node has no block %d: it is behind, or on another history", last.Height)
	}
	for _, header := range slices.Backward(headers) {
		if err := compareHashes(last.Height, header.Hash(), last.BlockHash); err != nil {
			return nil, err
		}
		last = protocol.Checkpoint{Height: last.Height - 1, BlockHash: header.ParentHash}
	}
	return headers, nil
}

func compareHashes(height protocol.Height, reported, expected common.Hash) error {
	if reported != expected {
		return fmt.Errorf("%w: its block %d has hash %s, expected %s", ErrContradiction, height, reported, expected)
	}
	return nil
}
