package history

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// nearFetchTimeout ends the wait for a silent near validator, when the others lack the blocks.
const nearFetchTimeout = time.Second

// fetchHeader returns the header of block.
func (k *Keeper) fetchHeader(ctx context.Context, block protocol.Checkpoint) (*types.Header, error) {
	headers, err := k.fetchHeaders(ctx, gaps.Range{First: block.Height, Last: block.Height}, block.BlockHash)
	if err != nil {
		return nil, err
	}
	return headers[0], nil
}

// fetchHeaders is fetchPayloads for headers.
func (k *Keeper) fetchHeaders(ctx context.Context, heights gaps.Range, lastHash common.Hash) ([]*types.Header, error) {
	decodeHeader := func(encoding []byte, _ protocol.Height, hash common.Hash) (*types.Header, common.Hash, error) {
		header, err := execution.DecodeHeader(encoding, hash)
		if err != nil {
			return nil, hash, err
		}
		return header, header.ParentHash, nil
	}
	return fetchAncestors(ctx, k, k.historyFetcher, historyRequest{kindHeader, heights}, lastHash, decodeHeader)
}

// fetchPayloads returns the highest payloads of heights in descending order. The first has lastHash.
func (k *Keeper) fetchPayloads(ctx context.Context, heights gaps.Range, lastHash common.Hash) ([]*protocol.SealedPayload, error) {
	decodePayload := func(encoding []byte, height protocol.Height, hash common.Hash) (*protocol.SealedPayload, common.Hash, error) {
		if sha256.Sum256(encoding) != hash {
			return nil, hash, errkind.Invalidf("payload %d does not match hash %s", height, hash)
		}
		payload, err := k.config.Network.Epochs.GetByHeight(height).DecodePayload(encoding)
		if err != nil {
			return nil, hash, err
		}
		return payload, payload.ParentHash, nil
	}
	return fetchAncestors(ctx, k, k.historyFetcher, historyRequest{kindPayload, heights}, lastHash, decodePayload)
}

// fetchBlocks is fetchPayloads for blocks, whose payloads getPayload supplies.
func (k *Keeper) fetchBlocks(ctx context.Context, heights gaps.Range, lastHash common.Hash,
	getPayload func(protocol.Height) (*protocol.SealedPayload, error),
) ([]*execution.Block, error) {
	return k.fetchBlocksWith(ctx, k.historyFetcher, heights, lastHash, getPayload, k.config.Chain.DecodeBlock)
}

// FetchBlock returns the block of payload, which has hash.
func (k *Keeper) FetchBlock(ctx context.Context, hash common.Hash, payload *protocol.SealedPayload) (*execution.Block, error) {
	heights := gaps.Range{First: payload.Height, Last: payload.Height}
	blocks, err := k.fetchBlocks(ctx, heights, hash, func(protocol.Height) (*protocol.SealedPayload, error) { return payload, nil })
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

// FetchUnexecutedBlocks returns the highest blocks of heights in descending order, without their senders. The first has lastHash.
// Their payloads must be in the log. It asks the near validators first.
func (k *Keeper) FetchUnexecutedBlocks(ctx context.Context, heights gaps.Range, lastHash common.Hash) ([]*execution.Block, error) {
	nearCtx, cancel := context.WithTimeout(ctx, nearFetchTimeout)
	defer cancel()
	getPayload, decode := k.config.Payloads.GetPayload, k.config.Chain.DecodeBlockWithoutSenders
	if blocks, err := k.fetchBlocksWith(nearCtx, k.nearFetcher, heights, lastHash, getPayload, decode); !errors.Is(err, errkind.ErrUnavailable) {
		return blocks, err
	}
	return k.fetchBlocksWith(ctx, k.historyFetcher, heights, lastHash, getPayload, decode)
}

// nearPeers is a peerfetch.Mesh of the validators with a short round trip.
type nearPeers struct {
	*p2p.Mesh
	getTopology func() collectors.Topology
}

func (n nearPeers) ListConnectedPeers() []quorum.ValidatorIndex {
	return slices.Clone(n.getTopology().NearPeers)
}

func (k *Keeper) fetchBlocksWith(ctx context.Context, fetcher *peerfetch.Fetcher, heights gaps.Range, lastHash common.Hash,
	getPayload func(protocol.Height) (*protocol.SealedPayload, error), decode func([]byte, common.Hash, *protocol.SealedPayload) (*execution.Block, error),
) ([]*execution.Block, error) {
	var localErr error
	decodeBlock := func(encoding []byte, height protocol.Height, hash common.Hash) (*execution.Block, common.Hash, error) {
		payload, err := getPayload(height)
		if err != nil {
			localErr = err
			return nil, hash, err
		}
		block, err := decode(encoding, hash, payload)
		if err != nil {
			return nil, hash, err
		}
		return block, block.ParentHash(), nil
	}
	blocks, err := fetchAncestors(ctx, k, fetcher, historyRequest{kindBlock, heights}, lastHash, decodeBlock)
	if localErr != nil {
		return nil, localErr
	}
	return blocks, err
}

// fetchAncestors follows a hash chain downward. decodeItem verifies an item against its hash, and
// returns that of its parent. The node's own cold files are the last source.
func fetchAncestors[Item any](ctx context.Context, k *Keeper, fetcher *peerfetch.Fetcher, request historyRequest, lastHash common.Hash,
	decodeItem func(encoding []byte, height protocol.Height, hash common.Hash) (Item, common.Hash, error),
) (items []Item, err error) {
	byteCount := 0
	decodeReply := func(reply []byte) error {
		items, byteCount = nil, 0
		remainder, _, err := rlp.SplitList(reply)
		for height, hash := request.Heights.Last, lastHash; err == nil; height-- {
			var (
				encoding []byte
				item     Item
			)
			if encoding, remainder, err = rlp.SplitString(remainder); err == nil {
				item, hash, err = decodeItem(encoding, height, hash)
			}
			byteCount += len(encoding)
			if items = append(items, item); len(remainder) == 0 || height == request.Heights.First || len(items) == maxHistoryItems {
				break
			}
		}
		return err
	}
	verifyReply := func(reply []byte) error {
		err := decodeReply(reply)
		if err == nil && !isHistoryReplyFull(len(items), byteCount) && request.Heights.Last >= max(request.Heights.First, 1)+protocol.Height(len(items)) {
			return peerfetch.ErrPartialReply
		}
		return err
	}
	if _, err = fetcher.FetchReply(ctx, protocol.MustEncodeRLP(request), verifyReply); err == nil {
		return items, nil
	}
	if cold := k.readColdItems(ctx, request, lastHash); len(cold) > 0 && decodeReply(protocol.MustEncodeRLP(cold)) == nil {
		return items, nil
	}
	return nil, err
}
