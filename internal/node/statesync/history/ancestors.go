package history

import (
	"context"
	"errors"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxCachedAncestors covers 16 million blocks, at one hash for each maxHistoryItems.
const maxCachedAncestors = 1 << 16

// ancestorLinker verifies the hash of an old block by following parent hashes down from a trusted descendant.
type ancestorLinker struct {
	keeper *Keeper
	// turn permits one download at a time, so the requests of peers cannot multiply them.
	turn *semaphore.Weighted
	// hashes has verified hashes at multiples of maxHistoryItems, from which a retry continues.
	hashes *lru.Cache[protocol.Height, common.Hash]
}

func newAncestorLinker(k *Keeper) ancestorLinker {
	return ancestorLinker{keeper: k, turn: semaphore.NewWeighted(1), hashes: lru.NewCache[protocol.Height, common.Hash](maxCachedAncestors)}
}

// linkAncestor returns the ancestor of block at height, or errkind.ErrUnavailable if neither this node nor a peer has a header in between.
func (l ancestorLinker) linkAncestor(ctx context.Context, block protocol.Checkpoint, height protocol.Height) (_ protocol.Checkpoint, err error) {
	if l.turn.Acquire(ctx, 1) != nil {
		return block, errkind.Unavailablef("the download of the headers above block %d was canceled", height)
	}
	defer l.turn.Release(1)
	for cached := gaps.AlignRange(height, maxHistoryItems).Last; cached < block.Height; cached += maxHistoryItems {
		if hash, isCached := l.hashes.Get(cached); isCached {
			block = protocol.Checkpoint{Height: cached, BlockHash: hash}
		}
	}
	for block.Height > height {
		if block, err = l.followParentHashes(ctx, block, max(height+1, gaps.AlignRange(block.Height, maxHistoryItems).First)); err != nil {
			return block, err
		}
		if block.Height%maxHistoryItems == 0 {
			l.hashes.Add(block.Height, block.BlockHash)
		}
	}
	return block, nil
}

// followParentHashes returns an ancestor of block, after one read or one request for the headers down to firstHeight.
func (l ancestorLinker) followParentHashes(ctx context.Context, block protocol.Checkpoint, firstHeight protocol.Height) (protocol.Checkpoint, error) {
	if ctx.Err() != nil {
		return block, errkind.Unavailablef("the download of header %d was canceled", block.Height)
	}
	own, err := l.keeper.config.Chain.GetHeader(block.Height)
	if err == nil && own.Hash() == block.BlockHash {
		return protocol.Checkpoint{Height: block.Height - 1, BlockHash: own.ParentHash}, nil
	}
	if err != nil && !errors.Is(err, errkind.ErrUnavailable) {
		return block, err
	}
	headers, err := l.keeper.fetchHeaders(ctx, gaps.Range{First: firstHeight, Last: block.Height}, block.BlockHash)
	if err != nil {
		return block, err
	}
	return protocol.Checkpoint{Height: block.Height - protocol.Height(len(headers)), BlockHash: headers[len(headers)-1].ParentHash}, nil
}

// FetchAncestorHash returns the hash of an executed block that this node may have pruned. It starts at the nearest
// block whose hash the state records, so the result depends on no certificate and on no peer's claim.
func (k *Keeper) FetchAncestorHash(ctx context.Context, height protocol.Height) (common.Hash, error) {
	head := k.config.Chain.Head().Load()
	if height == 0 || height > head.Height() {
		return common.Hash{}, errkind.Unavailablef("block %d is outside the executed heights 1..%d", height, head.Height())
	}
	nearest := protocol.Checkpoint{Height: head.Height(), BlockHash: head.Hash()}
	var readErr error
	sort.Search(int(head.Height()-height), func(distance int) bool {
		recorded, err := k.config.Chain.FindRecordedBlock(height + protocol.Height(distance))
		readErr = errors.Join(readErr, err)
		isDescendant := err == nil && recorded.Height >= height
		if isDescendant {
			nearest = recorded
		}
		return isDescendant
	})
	if readErr != nil {
		return common.Hash{}, readErr
	}
	ancestor, err := k.recordedLinker.linkAncestor(ctx, nearest, height)
	return ancestor.BlockHash, err
}

// linkAcrossGap is linkAncestor from the stored block above the gap that holds the child of height.
// A peer that has lost cold records still has their headers.
func (k *Keeper) linkAcrossGap(ctx context.Context, height protocol.Height) (protocol.Checkpoint, error) {
	missing, isMissing := errors.AsType[*gaps.MissingError](k.config.Chain.ListGaps().CheckStored(height+1, height+1))
	if !isMissing {
		return protocol.Checkpoint{}, errkind.Unavailablef("block %d is in no gap", height+1)
	}
	child, err := k.config.Chain.GetHeader(missing.Gap.Last + 1)
	if err != nil {
		return protocol.Checkpoint{}, err
	}
	return k.storedLinker.linkAncestor(ctx, protocol.Checkpoint{Height: missing.Gap.Last, BlockHash: child.ParentHash}, height)
}
