package liar

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// slowReplyDelay is just below the observer's timeout for a body, so that the request does not fail.
const slowReplyDelay = 4500 * time.Millisecond

// filterMessageReplies passes each reply that travels on a channel to filter: blocks, segments, and the height proofs of a relay.
func (l *liar) filterMessageReplies(filter func(reply []byte, send func([]byte) bool)) {
	l.filterBlockReplies(filter)
	l.addSendFilter(p2p.ChannelHeightProof, func(send p2p.SendFunc, to quorum.ValidatorIndex, proof []byte) bool {
		filter(proof, func(proof []byte) bool { return send(to, proof) })
		return true
	})
}

// installCorruptReplies damages the reply to every request of another validator.
func installCorruptReplies(l *liar, told *counter) {
	l.replyFilters = append(l.replyFilters, func(reply []byte, _ int) []byte {
		told.countLie()
		return corruptEncoding(reply, told)
	})
	l.filterMessageReplies(func(reply []byte, send func([]byte) bool) { told.countIfSent(send(corruptEncoding(reply, told))) })
}

// corruptEncoding returns a damaged copy. A change of the last byte leaves an external body, a
// payload or a certificate decodable.
func corruptEncoding(encoding []byte, told *counter) []byte {
	if len(encoding) == 0 {
		return []byte{0}
	}
	corrupted := bytes.Clone(encoding)
	switch told.selectVariant(3) {
	case 0:
		corrupted[len(corrupted)-1] ^= 1
	case 1:
		corrupted[len(corrupted)/2] ^= 1
	case 2:
		corrupted = corrupted[:len(corrupted)/2]
	}
	return corrupted
}

// installSlowReplies delays the reply to every request of another validator.
func installSlowReplies(l *liar, told *counter) {
	l.replyFilters = append(l.replyFilters, func(reply []byte, _ int) []byte {
		told.countLie()
		select {
		case <-time.After(slowReplyDelay):
		case <-l.stopping:
		}
		return reply
	})
	l.filterMessageReplies(func(reply []byte, send func([]byte) bool) {
		told.countLie()
		time.AfterFunc(slowReplyDelay, func() { send(reply) })
	})
}

// installStaleReplies answers every request of another validator with the reply to the request before it.
func installStaleReplies(l *liar, told *counter) {
	newFilter := func() func([]byte) []byte {
		var previous atomic.Pointer[[]byte]
		return func(reply []byte) []byte {
			stale := previous.Swap(&reply)
			if stale == nil {
				return reply
			}
			told.countLie()
			return *stale
		}
	}
	filterReply, filterMessageReply := newFilter(), newFilter()
	l.replyFilters = append(l.replyFilters, func(reply []byte, _ int) []byte { return filterReply(reply) })
	l.filterMessageReplies(func(reply []byte, send func([]byte) bool) {
		// The previous reply may belong to a channel with a higher limit.
		if stale := filterMessageReply(reply); len(stale) <= len(reply) {
			send(stale)
		}
	})
}
