package liar

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"math"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/costtest/extremerlp"
)

const (
	// lengthPrefixBytes is reserved for the RLP prefixes that grow with a field.
	lengthPrefixBytes = 64
	// fixedFieldBytes is the start of a message that is not RLP, in which counts and lengths are assumed.
	fixedFieldBytes = 64
	// maxReplyFieldBytes and replyVariantCount bound the liar's own work for one reply.
	maxReplyFieldBytes     = 1 << 20
	replyVariantCount      = 64
	extremeMessageInterval = 2 * time.Millisecond
)

// installExtremePayloads fills one field of each payload up to the size limit, or sets its integers to their maximum.
func installExtremePayloads(l *liar, told *counter) {
	edits := []func(p *proposal, fieldBytes int){
		func(p *proposal, fieldBytes int) { p.Pin.Work = new(big.Int).SetBytes(buildMaxValue(fieldBytes)) },
		func(p *proposal, fieldBytes int) { p.Transactions = make([][]byte, fieldBytes) },
		func(p *proposal, fieldBytes int) { p.PinProof.Certificate.Signers = buildMaxValue(fieldBytes) },
		func(p *proposal, fieldBytes int) { p.AnchorClaim.Script = buildMaxValue(fieldBytes) },
		func(p *proposal, _ int) {
			p.PinProof.Headers = slices.Concat(make([]protocol.RawHeader, protocol.MaxProofHeaders-len(p.PinProof.Headers)), p.PinProof.Headers)
		},
		func(p *proposal, _ int) { p.Pin.Height, p.Pin.ReorgCount = math.MaxUint32, math.MaxUint64 },
	}
	l.proposer.addExclusiveEdit(func(p *proposal) {
		if p.PinProof == nil {
			p.PinProof = &protocol.PinProof{Slot: p.parent.Timestamp.Slot()}
		}
		p.Transactions, p.AnchorClaim = nil, new(protocol.AnchorClaim)
		edits[told.selectVariant(uint64(len(edits)))](p, l.network.MaxPayloadBytes()-len(p.Seal().Encoding)-lengthPrefixBytes)
		told.countLie()
	})
}

// messageKind tells the messages of a channel apart by the byte that precedes their RLP, if any.
type messageKind struct {
	channel  p2p.ChannelID
	prefix   string
	maxBytes int
}

// messageSamples holds the last outgoing message of each kind. It is safe for concurrent use.
type messageSamples struct {
	mutex  sync.Mutex
	byKind map[messageKind][]byte
}

func (s *messageSamples) addSample(config *p2p.ChannelConfig, message []byte) {
	prefix, _ := splitRLP(message)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byKind[messageKind{config.ID, string(prefix), config.MaxMessageBytes}] = message
}

func (s *messageSamples) copySamples() map[messageKind][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.byKind)
}

// installExtremeMessages sends extreme variants of its messages on every channel, beside the honest ones, and in
// place of the replies of every service. It knows no message format, so it also covers new ones.
func installExtremeMessages(l *liar, told *counter) {
	samples := &messageSamples{byKind: make(map[messageKind][]byte)}
	l.observeSend = samples.addSample
	l.replyFilters = append(l.replyFilters, func(reply []byte, maxBytes int) []byte {
		told.countLie()
		return selectExtremeReply(reply, maxBytes, told.selectVariant(replyVariantCount))
	})
	l.services = append(l.services, func(ctx context.Context, _ node.Parts) error {
		for concurrency.Sleep(ctx, extremeMessageInterval) {
			for kind, message := range samples.copySamples() {
				l.broadcastExtremeVariants(ctx, kind, message, told)
			}
		}
		return nil
	})
}

func (l *liar) broadcastExtremeVariants(ctx context.Context, kind messageKind, message []byte, told *counter) {
	for variant := range generateExtremeVariants(message, kind.maxBytes) {
		for _, peer := range l.listPeers() {
			told.countIfSent(l.sendUnfiltered(kind.channel, peer, variant))
		}
		if !concurrency.Sleep(ctx, extremeMessageInterval) {
			return
		}
	}
}

// selectExtremeReply returns the variant of reply at index, or the last one.
func selectExtremeReply(reply []byte, maxBytes int, index uint64) (variant []byte) {
	for variant = range generateExtremeVariants(reply, min(maxBytes, len(reply)+maxReplyFieldBytes)) {
		if index == 0 {
			break
		}
		index--
	}
	return variant
}

// generateExtremeVariants yields copies of message that have one extreme field and at most maxBytes.
func generateExtremeVariants(message []byte, maxBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		prefix, encoded := splitRLP(message)
		for variant := range extremerlp.GenerateVariants(encoded, max(maxBytes-len(message)-lengthPrefixBytes, 0)) {
			if len(prefix)+len(variant) <= maxBytes && !yield(slices.Concat(prefix, variant)) {
				return
			}
		}
		for offset := 0; encoded == nil && offset < min(len(message), fixedFieldBytes); offset++ {
			variant := bytes.Clone(message)
			if copy(variant[offset:], buildMaxValue(8)); !yield(variant) {
				return
			}
		}
		yield(buildMaxValue(maxBytes))
	}
}

// splitRLP returns nil unless message is one RLP value after at most one byte.
func splitRLP(message []byte) (prefix, encoded []byte) {
	for offset := range min(len(message), 2) {
		if _, _, rest, err := rlp.Split(message[offset:]); err == nil && len(rest) == 0 {
			return message[:offset], message[offset:]
		}
	}
	return nil, nil
}

func buildMaxValue(byteCount int) []byte { return bytes.Repeat([]byte{0xff}, byteCount) }
