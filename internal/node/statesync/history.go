package statesync

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/node/statesync/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// targetChunkBytes takes 8 ms at 1 Gbit/s, so a reply barely delays a proposal on the same link.
	targetChunkBytes = 1 << 20
	// historyRateDivisor gives the part of the upload limit that backfill can take, and the part of that for one validator.
	historyRateDivisor = 4
	// A reply ends with the item that reaches targetChunkBytes or maxHistoryItems.
	maxHistoryItems = 256
	// maxHistoryDelay bounds the wait for the upload limits. It is below the timeout of a request.
	maxHistoryDelay = 20 * time.Second
	// nearFetchTimeout ends the wait for a silent near validator, when the others lack the blocks.
	nearFetchTimeout = time.Second
)

// getMaxHistoryReplyBytes fits a reply whose last item is a block that spends all its gas on log data.
func getMaxHistoryReplyBytes(network *protocol.Network) int {
	itemBytes := 0
	for _, epoch := range network.Epochs.List() {
		itemBytes = max(itemBytes, epoch.MaxPayloadBytes()+int(epoch.Limits.Gas/params.LogDataGas))
	}
	return min(targetChunkBytes+itemBytes, p2p.MaxFrameBytes)
}

// itemKind selects what a historyRequest asks for.
type itemKind uint8

const (
	kindPayload itemKind = iota
	kindBlock
	kindHeader
)

// historyRequest is a request on p2p.ChannelHistory. The reply is the RLP list of the encodings of
// at least one item, from Heights.Last downward.
type historyRequest struct {
	Kind    itemKind
	Heights gaps.Range
}

// server answers the requests for history.
type server struct {
	config                        Config
	uploadLimiter, historyLimiter *rate.Limiter
	// peerHistoryLimiters is indexed by peer.
	peerHistoryLimiters []*rate.Limiter
	// historyMutex makes one reply of history at a time wait for the shared limiters, and be read.
	historyMutex sync.Mutex
}

func newServer(config Config) *server {
	bytesPerSecond := rate.Limit(config.ServeMiBPerSecond) * (1 << 20)
	s := &server{
		config:         config,
		uploadLimiter:  rate.NewLimiter(bytesPerSecond, targetChunkBytes),
		historyLimiter: rate.NewLimiter(bytesPerSecond/historyRateDivisor, targetChunkBytes),
	}
	for range config.Network.ValidatorSet.Size() + p2p.MaxFollowers {
		s.peerHistoryLimiters = append(s.peerHistoryLimiters, rate.NewLimiter(s.historyLimiter.Limit()/historyRateDivisor, 2*targetChunkBytes))
	}
	return s
}

// serveHistory charges a reply to the later requests, so that no item is too large for the request's timeout.
func (s *server) serveHistory(from quorum.ValidatorIndex, encoding []byte) ([]byte, error) {
	request, err := peerpoll.DecodeMessage[historyRequest](encoding)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxHistoryDelay)
	defer cancel()
	if s.peerHistoryLimiters[from].Wait(ctx) != nil {
		return nil, errkind.Unavailablef("peer %d has used its upload limit for history", from)
	}
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	if s.historyLimiter.Wait(ctx) != nil || s.uploadLimiter.Wait(ctx) != nil {
		return nil, errkind.Unavailablef("the upload limit for history is used")
	}
	items, err := s.readHistoryItems(request)
	if err != nil {
		return nil, err
	}
	reply := protocol.MustEncodeRLP(items)
	// Small items cost more to read than their size suggests.
	cost := max(len(reply), len(items)*(targetChunkBytes/maxHistoryItems))
	chargeBytes(s.peerHistoryLimiters[from], cost)
	chargeBytes(s.historyLimiter, cost)
	chargeBytes(s.uploadLimiter, len(reply))
	return reply, nil
}

// chargeBytes takes byteCount tokens without waiting, which may leave limiter in debt.
func chargeBytes(limiter *rate.Limiter, byteCount int) {
	for ; byteCount > 0; byteCount -= limiter.Burst() {
		limiter.ReserveN(time.Now(), min(byteCount, limiter.Burst()))
	}
}

func (s *server) readHistoryItems(request historyRequest) ([][]byte, error) {
	return collectHistoryItems(request.Heights, func(height protocol.Height) ([]byte, error) { return s.readHistoryItem(request.Kind, height) })
}

// collectHistoryItems returns the items of one reply.
func collectHistoryItems(heights gaps.Range, readItem func(protocol.Height) ([]byte, error)) (items [][]byte, err error) {
	for height, byteCount := heights.Last, 0; height >= max(heights.First, 1); height-- {
		item, err := readItem(height)
		if err != nil && len(items) == 0 {
			return nil, err
		}
		if err != nil {
			break // the next request reports it
		}
		items, byteCount = append(items, item), byteCount+len(item)
		if isHistoryReplyFull(len(items), byteCount) {
			break
		}
	}
	return items, nil
}

func isHistoryReplyFull(itemCount, byteCount int) bool {
	return byteCount >= targetChunkBytes || itemCount == maxHistoryItems
}

func (s *server) readHistoryItem(kind itemKind, height protocol.Height) ([]byte, error) {
	switch kind {
	case kindPayload:
		payload, err := s.config.Payloads.GetPayload(height)
		if err != nil {
			return nil, err
		}
		return payload.Encoding, nil
	case kindBlock:
		block, err := s.config.Chain.GetBlock(height)
		if err != nil {
			return nil, err
		}
		return execution.EncodeBlock(block), nil
	case kindHeader:
		header, err := s.config.Chain.GetHeader(height)
		if err != nil {
			return nil, err
		}
		return protocol.MustEncodeRLP(header.Header), nil
	default:
		return nil, errkind.Invalidf("history item kind is %d, expected at most %d", kind, kindHeader)
	}
}

// fetchHeader returns the header of block.
func (s *Syncer) fetchHeader(ctx context.Context, block protocol.Checkpoint) (*types.Header, error) {
	headers, err := s.fetchHeaders(ctx, gaps.Range{First: block.Height, Last: block.Height}, block.BlockHash)
	if err != nil {
		return nil, err
	}
	return headers[0], nil
}

// fetchHeaders is fetchPayloads for headers.
func (s *Syncer) fetchHeaders(ctx context.Context, heights gaps.Range, lastHash common.Hash) ([]*types.Header, error) {
	decodeHeader := func(encoding []byte, _ protocol.Height, hash common.Hash) (*types.Header, common.Hash, error) {
		header, err := execution.DecodeHeader(encoding, hash)
		if err != nil {
			return nil, hash, err
		}
		return header, header.ParentHash, nil
	}
	return fetchAncestors(ctx, s, s.historyFetcher, historyRequest{kindHeader, heights}, lastHash, decodeHeader)
}

// fetchPayloads returns the highest payloads of heights in descending order. The first has lastHash.
func (s *Syncer) fetchPayloads(ctx context.Context, heights gaps.Range, lastHash common.Hash) ([]*protocol.SealedPayload, error) {
	decodePayload := func(encoding []byte, height protocol.Height, hash common.Hash) (*protocol.SealedPayload, common.Hash, error) {
		if sha256.Sum256(encoding) != hash {
			return nil, hash, errkind.Invalidf("payload %d does not match hash %s", height, hash)
		}
		payload, err := s.config.Network.Epochs.GetByHeight(height).DecodePayload(encoding)
		if err != nil {
			return nil, hash, err
		}
		return payload, payload.ParentHash, nil
	}
	return fetchAncestors(ctx, s, s.historyFetcher, historyRequest{kindPayload, heights}, lastHash, decodePayload)
}

// fetchBlocks is fetchPayloads for blocks, whose payloads getPayload supplies.
func (s *Syncer) fetchBlocks(ctx context.Context, heights gaps.Range, lastHash common.Hash,
	getPayload func(protocol.Height) (*protocol.SealedPayload, error),
) ([]*execution.Block, error) {
	return s.fetchBlocksWith(ctx, s.historyFetcher, heights, lastHash, getPayload, s.config.Chain.DecodeBlock)
}

// FetchBlock returns the block of payload, which has hash.
func (s *Syncer) FetchBlock(ctx context.Context, hash common.Hash, payload *protocol.SealedPayload) (*execution.Block, error) {
	heights := gaps.Range{First: payload.Height, Last: payload.Height}
	blocks, err := s.fetchBlocks(ctx, heights, hash, func(protocol.Height) (*protocol.SealedPayload, error) { return payload, nil })
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

// FetchUnexecutedBlocks returns the highest blocks of heights in descending order, without their senders. The first has lastHash.
// Their payloads must be in the log. It asks the near validators first.
func (s *Syncer) FetchUnexecutedBlocks(ctx context.Context, heights gaps.Range, lastHash common.Hash) ([]*execution.Block, error) {
	nearCtx, cancel := context.WithTimeout(ctx, nearFetchTimeout)
	defer cancel()
	getPayload, decode := s.config.Payloads.GetPayload, s.config.Chain.DecodeBlockWithoutSenders
	if blocks, err := s.fetchBlocksWith(nearCtx, s.nearFetcher, heights, lastHash, getPayload, decode); !errors.Is(err, errkind.ErrUnavailable) {
		return blocks, err
	}
	return s.fetchBlocksWith(ctx, s.historyFetcher, heights, lastHash, getPayload, decode)
}

// nearPeers is a peerfetch.Mesh of the validators with a short round trip.
type nearPeers struct {
	*p2p.Mesh
	getTopology func() collectors.Topology
}

func (n nearPeers) ListConnectedPeers() []quorum.ValidatorIndex {
	return slices.Clone(n.getTopology().NearPeers)
}

func (s *Syncer) fetchBlocksWith(ctx context.Context, fetcher *peerfetch.Fetcher, heights gaps.Range, lastHash common.Hash,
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
	blocks, err := fetchAncestors(ctx, s, fetcher, historyRequest{kindBlock, heights}, lastHash, decodeBlock)
	if localErr != nil {
		return nil, localErr
	}
	return blocks, err
}

// fetchAncestors follows a hash chain downward. decodeItem verifies an item against its hash, and
// returns that of its parent. The node's own cold files are the last source.
func fetchAncestors[Item any](ctx context.Context, s *Syncer, fetcher *peerfetch.Fetcher, request historyRequest, lastHash common.Hash,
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
	if cold := s.readColdItems(ctx, request, lastHash); len(cold) > 0 && decodeReply(protocol.MustEncodeRLP(cold)) == nil {
		return items, nil
	}
	return nil, err
}
