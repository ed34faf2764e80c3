package history

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// targetReplyBytes takes 8 ms at 1 Gbit/s, so a reply barely delays a proposal on the same link.
	targetReplyBytes = 1 << 20
	// historyRateDivisor gives the part of the upload limit that backfill can take, and the part of that for one validator.
	historyRateDivisor = 4
	// A reply ends with the item that reaches targetReplyBytes or maxHistoryItems.
	maxHistoryItems = 256
	// maxHistoryDelay bounds the wait for the upload limits. It is below the timeout of a request.
	maxHistoryDelay = 20 * time.Second
	// maxStoreWait bounds the wait for a block that this node has voted for and is storing. A slower disk leaves it to other peers.
	maxStoreWait = 250 * time.Millisecond
)

// getMaxHistoryReplyBytes fits a reply whose last item is a block that spends all its gas on log data.
func getMaxHistoryReplyBytes(network *protocol.Network) int {
	itemBytes := 0
	for _, epoch := range network.Epochs.List() {
		itemBytes = max(itemBytes, epoch.MaxPayloadBytes()+int(epoch.Limits.Gas/params.LogDataGas))
	}
	return min(targetReplyBytes+itemBytes, p2p.MaxFrameBytes)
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
	config                        *Config
	uploadLimiter, historyLimiter *rate.Limiter
	// peerHistoryLimiters is indexed by peer.
	peerHistoryLimiters []*rate.Limiter
	// historyMutex makes one reply of history at a time wait for the shared limiters, and be read.
	historyMutex sync.Mutex
	// storeWait is maxStoreWait, except in tests.
	storeWait time.Duration
}

func newServer(config *Config) *server {
	bytesPerSecond := rate.Limit(config.ServeMiBPerSecond) * (1 << 20)
	s := &server{
		config:         config,
		storeWait:      maxStoreWait,
		uploadLimiter:  rate.NewLimiter(bytesPerSecond, targetReplyBytes),
		historyLimiter: rate.NewLimiter(bytesPerSecond/historyRateDivisor, targetReplyBytes),
	}
	for range config.Network.ValidatorSet.Size() + p2p.MaxFollowers {
		s.peerHistoryLimiters = append(s.peerHistoryLimiters, rate.NewLimiter(s.historyLimiter.Limit()/historyRateDivisor, 2*targetReplyBytes))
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
	s.waitForVotedBlock(ctx, request.Heights.Last)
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
	cost := max(len(reply), len(items)*(targetReplyBytes/maxHistoryItems))
	chargeBytes(s.peerHistoryLimiters[from], cost)
	chargeBytes(s.historyLimiter, cost)
	chargeBytes(s.uploadLimiter, len(reply))
	return reply, nil
}

// waitForVotedBlock lets a peer fetch a block as soon as it has its certificate, which can precede the end of every signer's writes.
func (s *server) waitForVotedBlock(ctx context.Context, height protocol.Height) {
	if height <= s.config.Checkpoints.GetVotedHeight() {
		ctx, cancel := context.WithTimeout(ctx, s.storeWait)
		defer cancel()
		_, _ = s.config.Chain.Head().WaitUntil(ctx, func(head *execution.Block) bool { return head.Height() >= height }) // The read reports a missing block.
	}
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
	return byteCount >= targetReplyBytes || itemCount == maxHistoryItems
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
		return s.config.Chain.GetEncodedBlock(height)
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
