package statesync

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// A reply ends with the item that reaches targetChunkBytes or maxHistoryItems.
	maxHistoryItems = 256
	// maxHistoryReplyBytes fits a block that spends 800 million gas on log data.
	maxHistoryReplyBytes = 112 << 20
)

// historyRequest is a request on p2p.ChannelHistory. The reply is the RLP list of the encodings of
// at least one payload or block, from Heights.Last downward.
type historyRequest struct {
	IsForBlocks bool
	Heights     gaps.Range
}

func (s *server) serveHistory(from quorum.ValidatorIndex, encoding []byte) ([]byte, error) {
	request, err := decodeMessage[historyRequest](encoding)
	if err != nil {
		return nil, err
	}
	var items [][]byte
	for height, byteCount := request.Heights.Last, 0; height >= max(request.Heights.First, 1); height-- {
		item, err := s.readHistoryItem(request.IsForBlocks, height)
		if err != nil && len(items) == 0 {
			return nil, err
		}
		if err != nil {
			break // the next request reports it
		}
		items, byteCount = append(items, item), byteCount+len(item)
		if byteCount >= targetChunkBytes || len(items) == maxHistoryItems {
			break
		}
	}
	reply := protocol.MustEncodeRLP(items)
	// Small items cost more to read than their size suggests.
	cost := max(len(reply), len(items)*(targetChunkBytes/maxHistoryItems))
	waitForBytes(s.peerHistoryLimiters[from], cost)
	waitForBytes(s.historyLimiter, cost)
	waitForBytes(s.uploadLimiter, len(reply))
	return reply, nil
}

func (s *server) readHistoryItem(isBlock bool, height protocol.Height) ([]byte, error) {
	if isBlock {
		block, err := s.config.Chain.GetBlock(height)
		if err != nil {
			return nil, err
		}
		return execution.EncodeBlock(block), nil
	}
	payload, err := s.config.Payloads.GetPayload(height)
	if err != nil {
		return nil, err
	}
	return payload.Encoding, nil
}

// fetchPayloads returns the highest payloads of heights in descending order. The first has lastHash.
func (s *Syncer) fetchPayloads(ctx context.Context, heights gaps.Range, lastHash common.Hash) ([]*protocol.SealedPayload, error) {
	decodePayload := func(encoding []byte, height protocol.Height, hash common.Hash) (*protocol.SealedPayload, common.Hash, error) {
		if hashChunk(encoding) != hash {
			return nil, hash, errkind.Invalidf("payload %d does not match hash %s", height, hash)
		}
		payload, err := protocol.DecodePayload(encoding)
		if err != nil {
			return nil, hash, err
		}
		return payload, payload.ParentHash, nil
	}
	return fetchAncestors(ctx, s, historyRequest{Heights: heights}, lastHash, decodePayload)
}

// fetchBlocks is fetchPayloads for blocks, whose payloads getPayload supplies.
func (s *Syncer) fetchBlocks(ctx context.Context, heights gaps.Range, lastHash common.Hash,
	getPayload func(protocol.Height) (*protocol.SealedPayload, error),
) ([]*execution.Block, error) {
	var localErr error
	decodeBlock := func(encoding []byte, height protocol.Height, hash common.Hash) (*execution.Block, common.Hash, error) {
		payload, err := getPayload(height)
		if err != nil {
			localErr = err
			return nil, hash, err
		}
		block, err := s.config.Chain.DecodeBlock(encoding, hash, payload)
		if err != nil {
			return nil, hash, err
		}
		return block, block.ParentHash(), nil
	}
	blocks, err := fetchAncestors(ctx, s, historyRequest{IsForBlocks: true, Heights: heights}, lastHash, decodeBlock)
	if localErr != nil {
		return nil, localErr
	}
	return blocks, err
}

// fetchAncestors follows a hash chain downward. decodeItem verifies an item against its hash, and
// returns that of its parent.
func fetchAncestors[Item any](ctx context.Context, s *Syncer, request historyRequest, lastHash common.Hash,
	decodeItem func(encoding []byte, height protocol.Height, hash common.Hash) (Item, common.Hash, error),
) (items []Item, err error) {
	_, err = s.historyFetcher.FetchReply(ctx, protocol.MustEncodeRLP(request), func(reply []byte) error {
		items = nil
		remainder, _, err := rlp.SplitList(reply)
		for height, hash := request.Heights.Last, lastHash; err == nil; height-- {
			var (
				encoding []byte
				item     Item
			)
			if encoding, remainder, err = rlp.SplitString(remainder); err == nil {
				item, hash, err = decodeItem(encoding, height, hash)
			}
			if items = append(items, item); len(remainder) == 0 || height == request.Heights.First {
				break
			}
		}
		return err
	})
	return items, err
}
