// Package peerpoll asks many peers one question at once, in RLP.
package peerpoll

import (
	"context"
	"iter"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const defaultTimeout = 2 * time.Second

// PollPeers is PollPeersWithTimeout with a timeout of 2 s.
func PollPeers[Reply any](ctx context.Context, logger *slog.Logger, service peerfetch.Service, peers []quorum.ValidatorIndex,
	getRequest func(quorum.ValidatorIndex) any,
) iter.Seq2[quorum.ValidatorIndex, Reply] {
	return PollPeersWithTimeout[Reply](ctx, defaultTimeout, logger, service, peers, getRequest)
}

// PollPeersWithTimeout sends the RLP of its request to each of peers at once. The single-use iterator yields their replies
// as they arrive, and the zero Reply for a peer that fails or exceeds timeout. The end of the iteration cancels the open requests.
func PollPeersWithTimeout[Reply any](ctx context.Context, timeout time.Duration, logger *slog.Logger, service peerfetch.Service,
	peers []quorum.ValidatorIndex, getRequest func(quorum.ValidatorIndex) any,
) iter.Seq2[quorum.ValidatorIndex, Reply] {
	type response struct {
		peer  quorum.ValidatorIndex
		reply Reply
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	responses := make(chan response, len(peers))
	for _, peer := range peers {
		go func() {
			reply, err := requestReply[Reply](ctx, service, peer, getRequest(peer))
			if err != nil {
				logger.Debug("poll of a validator failed", "peer", peer, "error", err)
			}
			responses <- response{peer, reply}
		}()
	}
	return func(yield func(quorum.ValidatorIndex, Reply) bool) {
		defer cancel()
		for range peers {
			if received := <-responses; !yield(received.peer, received.reply) {
				return
			}
		}
	}
}

// requestReply exchanges RLP messages with one validator. With an error it returns the zero Reply.
func requestReply[Reply any](ctx context.Context, service peerfetch.Service, peer quorum.ValidatorIndex, request any) (zero Reply, _ error) {
	encoding, err := service.Request(ctx, peer, protocol.MustEncodeRLP(request))
	if err != nil {
		return zero, err
	}
	reply, err := DecodeMessage[Reply](encoding)
	if err != nil {
		return zero, err
	}
	return reply, nil
}

// DecodeMessage returns errkind.ErrInvalid unless encoding is the RLP of a Message.
func DecodeMessage[Message any](encoding []byte) (message Message, err error) {
	if err := rlp.DecodeBytes(encoding, &message); err != nil {
		return message, errkind.Invalidf("decode %T: %w", message, err)
	}
	return message, nil
}
