package simplex

import (
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// controlQueueLength and payloadQueueLength bound the messages that wait for the machine.
	// A full queue blocks the sender's link, and blocked links take turns. So a flood delays another
	// peer's message by at most one queue.
	controlQueueLength = 256
	payloadQueueLength = 64
)

// transport carries decoded messages between the mesh and the runtime.
type transport struct {
	decoder *Decoder
	// Segments have a channel of their own, so that catch-up never fills the queue of the shards.
	voteChannel, blockChannel, syncChannel *p2p.Channel

	controlEvents, payloadEvents, segmentRequests chan Event
	// openRequestCounts holds the unanswered requests to each peer. Only a requested block or segment is decoded.
	openRequestCounts []atomic.Int32
	// isStarted is unset before Run. Messages are dropped then, so that they do not block the links.
	isStarted atomic.Bool
	stopped   chan struct{}
}

func newTransport(config Config) *transport {
	t := &transport{
		decoder: NewDecoder(config.Network), stopped: make(chan struct{}),
		controlEvents: make(chan Event, controlQueueLength), payloadEvents: make(chan Event, payloadQueueLength),
		segmentRequests: make(chan Event), openRequestCounts: make([]atomic.Int32, config.Network.ValidatorSet.Size()),
	}
	openChannel := func(id p2p.ChannelID, maxMessageBytes int) (channel *p2p.Channel) {
		return config.Mesh.OpenChannel(p2p.ChannelConfig{
			ID: id, MaxMessageBytes: maxMessageBytes, Bulk: id != p2p.ChannelConsensusVote,
			Handle: func(from quorum.ValidatorIndex, encoding []byte) { t.receiveMessage(channel, from, encoding) },
		})
	}
	maxBlockBytes := config.Network.MaxPayloadBytes() + maxControlMessageBytes
	t.voteChannel = openChannel(p2p.ChannelConsensusVote, maxControlMessageBytes)
	t.blockChannel = openChannel(p2p.ChannelConsensusBlock, maxBlockBytes)
	t.syncChannel = openChannel(p2p.ChannelConsensusSync, getMaxSegmentBytes(config.Network))
	config.Mesh.OnConnect(func(peer quorum.ValidatorIndex) {
		select {
		case t.controlEvents <- Connected{peer}:
		default: // The handler must not block. The periodic rebroadcast covers the loss.
		}
	})
	return t
}

func getMaxSegmentBytes(network *protocol.Network) int {
	maxHeaderBytes := maxItemBytes + leadership.ComputeMaxHistoryBytes(network.ValidatorSet)
	return network.MaxPayloadBytes() + maxControlMessageBytes + targetSegmentBytes + maxSegmentHeaders*maxHeaderBytes
}

// getRoute returns the channel that carries message, and the queue in which it waits on arrival.
func (t *transport) getRoute(message Message) (*p2p.Channel, chan<- Event) {
	switch message.(type) {
	case *Proposal, *ProposalShard, *Block:
		return t.blockChannel, t.payloadEvents
	case *Segment:
		return t.syncChannel, t.payloadEvents
	case *SegmentRequest:
		return t.syncChannel, t.segmentRequests
	default:
		return t.voteChannel, t.controlEvents
	}
}

func (t *transport) receiveMessage(channel *p2p.Channel, from quorum.ValidatorIndex, encoding []byte) {
	if !t.isStarted.Load() || !t.admitReply(from, encoding) {
		return
	}
	message, err := t.decoder.DecodeMessage(encoding)
	if err != nil {
		channel.ReportInvalid(from, err)
		return
	}
	if expected, queue := t.getRoute(message); channel == expected {
		select {
		case queue <- Received{from, message}:
		case <-t.stopped:
		}
	}
}

// admitReply reports whether encoding is no block or segment, or closes a request to its sender.
func (t *transport) admitReply(from quorum.ValidatorIndex, encoding []byte) bool {
	if len(encoding) == 0 || (messageType(encoding[0]) != typeBlock && messageType(encoding[0]) != typeSegment) {
		return true
	}
	return t.openRequestCounts[from].Load() > 0 && t.openRequestCounts[from].Add(-1) >= 0
}

// sendMessage returns the size of the encoding.
func (t *transport) sendMessage(message Message, recipients ...quorum.ValidatorIndex) int {
	channel, _ := t.getRoute(message)
	encoding := EncodeMessage(message)
	for _, to := range recipients {
		if kind := message.getType(); kind == typeBlockRequest || kind == typeSegmentRequest {
			t.openRequestCounts[to].Add(1)
		}
		channel.Send(to, encoding)
	}
	return len(encoding)
}

func (t *transport) broadcastMessage(message Message) {
	channel, _ := t.getRoute(message)
	channel.Broadcast(EncodeMessage(message))
}
