package statesync

import (
	"context"
	"iter"
	"time"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// pollTimeout bounds one poll of the validators.
const pollTimeout = 2 * time.Second

// pollPeers sends the RLP of its request to each of peers, and yields their replies as they
// arrive. It yields the zero Reply for a peer that fails.
func pollPeers[Reply any](ctx context.Context, s *Syncer, service *p2p.Service, peers []quorum.ValidatorIndex,
	getRequest func(quorum.ValidatorIndex) any,
) iter.Seq2[quorum.ValidatorIndex, Reply] {
	type response struct {
		peer  quorum.ValidatorIndex
		reply Reply
	}
	return func(yield func(quorum.ValidatorIndex, Reply) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		responses := make(chan response, len(peers))
		for _, peer := range peers {
			go func() {
				reply, err := requestReply[Reply](ctx, service, peer, getRequest(peer))
				if err != nil {
					s.config.Logger.Debug("poll of a validator failed", "peer", peer, "error", err)
				}
				responses <- response{peer, reply}
			}()
		}
		for range peers {
			if received := <-responses; !yield(received.peer, received.reply) {
				return
			}
		}
	}
}

// requestReply exchanges RLP messages with one validator within pollTimeout. With an error it returns the zero Reply.
func requestReply[Reply any](ctx context.Context, service *p2p.Service, peer quorum.ValidatorIndex, request any) (zero Reply, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	encoding, err := service.Request(ctx, peer, protocol.MustEncodeRLP(request))
	if err != nil {
		return zero, err
	}
	reply, err := decodeMessage[Reply](encoding)
	if err != nil {
		return zero, err
	}
	return reply, nil
}
