package p2p

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// ChannelID names a channel or a service on the wire.
type ChannelID uint8

// The ids in use. They are part of the wire format.
const (
	ChannelPinAttestation        ChannelID = 1
	ChannelCheckpointVote        ChannelID = 2
	ChannelTransactions          ChannelID = 3
	ChannelExternalBlock         ChannelID = 4
	ChannelAnchor                ChannelID = 5
	ChannelCheckpointCertificate ChannelID = 6
	ChannelSnapshotOffer         ChannelID = 7
	ChannelSnapshotChunk         ChannelID = 8
	ChannelHistory               ChannelID = 9
	ChannelHeightProbe           ChannelID = 10
	ChannelCheckpointSignature   ChannelID = 11
	ChannelGapReport             ChannelID = 12
	ChannelExternalTip           ChannelID = 14
	ChannelClock                 ChannelID = 15
	ChannelConsensusVote         ChannelID = 16
	ChannelConsensusBlock        ChannelID = 17
	ChannelConsensusSync         ChannelID = 18
	ChannelConsensusFollow       ChannelID = 19
	ChannelLatestCertificate     ChannelID = 20
	ChannelProbe                 ChannelID = 21
	ChannelPinReport             ChannelID = 22
	ChannelAnchorReport          ChannelID = 23
	ChannelLateTransactions      ChannelID = 24
	ChannelHeightProof           ChannelID = 29
	ChannelLastPayload           ChannelID = 35
	ChannelNetworkChange         ChannelID = 40
	ChannelEpochEnd              ChannelID = 41
	ChannelNewCertificate        ChannelID = 45
)

// maxReceiveQueueBytes bounds one peer's messages that wait for the handler of one bulk channel.
const maxReceiveQueueBytes = 2 << 20

var errSendQueueFull = errors.New("the send queue is full")

// ChannelConfig describes one kind of one-way message. All validators use the same values.
type ChannelConfig struct {
	ID ChannelID
	// MaxMessageBytes bounds a message. A peer that exceeds it is disconnected.
	MaxMessageBytes int
	// Bulk selects the bulk lane, for messages that are large or slow to handle.
	Bulk bool
	// MaxDelay is how long a message may wait to share a write, and so a packet, with a later one in its lane.
	MaxDelay time.Duration
	// IsOpenToFollowers lets Handle see the indexes of followers, which are outside the validator set.
	IsOpenToFollowers bool
	// IsHandledByFollowers lets a validator send messages to its followers.
	IsHandledByFollowers bool
	// Handle owns message. Calls are sequential for one peer and concurrent across peers.
	// A slow bulk handler delays only this channel's messages from that peer. Any other handler
	// delays all of that peer's priority messages, and so must not wait.
	Handle func(from quorum.ValidatorIndex, message []byte)
}

// Channel sends one kind of message. It is safe for concurrent use.
type Channel struct {
	mesh   *Mesh
	config ChannelConfig
	lane   lane
	send   SendFunc
	// receiveQueues is indexed by validator. Only a bulk channel has them.
	receiveQueues []*frameQueue
	// mutedUntil is indexed by peer. An entry is nil until that peer exceeds invalidMessagesPerSecond.
	mutedUntil  []atomic.Pointer[time.Time]
	oversizeLog rate.Sometimes
}

// OpenChannel registers a channel. It panics if config.ID is already a channel.
func (m *Mesh) OpenChannel(config ChannelConfig) *Channel {
	if m.channels[config.ID] != nil {
		panic(fmt.Sprintf("channel %d is already open", config.ID))
	}
	channel := &Channel{mesh: m, config: config, lane: lanePriority, oversizeLog: rate.Sometimes{Interval: time.Minute}}
	channel.send, channel.mutedUntil = channel.queueMessage, make([]atomic.Pointer[time.Time], len(m.peers))
	if wrap := m.config.Hooks.WrapChannel; wrap != nil {
		channel.send = wrap(&channel.config, channel.send)
	}
	m.channels[config.ID] = channel
	if !config.Bulk {
		return channel
	}
	channel.lane = laneBulk
	for index := range m.peers {
		channel.receiveQueues = append(channel.receiveQueues, &frameQueue{maxBytes: maxReceiveQueueBytes, hasSpareSlot: true, consume: func(frames []frame) {
			for _, f := range frames {
				if from := quorum.ValidatorIndex(index); !channel.isMuted(from) {
					channel.config.Handle(from, f.body)
				}
			}
		}})
	}
	return channel
}

// Send queues message without blocking or copying, so the caller must not modify it afterward.
// It returns false if to is this validator or is not connected, if its queue is full, or if message
// exceeds MaxMessageBytes. The last is a bug, but no panic: the size may depend on a peer's input.
func (c *Channel) Send(to quorum.ValidatorIndex, message []byte) bool { return c.send(to, message) }

func (c *Channel) queueMessage(to quorum.ValidatorIndex, message []byte) bool {
	if len(message) > c.config.MaxMessageBytes {
		c.oversizeLog.Do(func() {
			c.mesh.config.Logger.Error("dropped an oversized outgoing message", "channel", c.config.ID, "bytes", len(message), "limit", c.config.MaxMessageBytes)
		})
		return false
	}
	link := c.mesh.getLink(to, c.lane)
	if link == nil {
		return false
	}
	isQueued := link.getMessageQueue().pushDelayed(newFrame(frameMessage, c.config.ID, 0, message), c.config.MaxDelay)
	if !isQueued && c.lane == lanePriority {
		link.close(errSendQueueFull) // The reconnect makes senders repair the loss.
	}
	return isQueued
}

// Broadcast sends message to every connected validator. It starts at a random one, so that
// no validator is the last recipient of every sender.
func (c *Channel) Broadcast(message []byte) {
	validatorCount := len(c.mesh.config.Network.Validators)
	first := rand.IntN(validatorCount)
	for offset := range validatorCount {
		c.Send(quorum.ValidatorIndex((first+offset)%validatorCount), message)
	}
}

func (c *Channel) closeQueues() {
	for _, queue := range c.receiveQueues {
		queue.close()
	}
}

// receiveMessage skips the messages of unknown channels, so that a release can add one.
func (l *link) receiveMessage(header frameHeader) error {
	channel := l.mesh.channels[header.channel]
	if channel == nil || l.peer.isQuarantined.Load() || !l.permitsPeer(channel.config.IsOpenToFollowers, channel.config.IsHandledByFollowers) {
		return header.skipBody(l.stream)
	}
	if channel.lane != l.lane {
		return errkind.Invalidf("message of channel %d in the %s lane", header.channel, l.lane)
	}
	if channel.isMuted(l.peer.index) || (channel.config.Bulk && channel.receiveQueues[l.peer.index].isFull()) {
		return header.skipBody(l.stream)
	}
	message, err := header.readBody(l.stream, channel.config.MaxMessageBytes)
	if err != nil {
		return err
	}
	if channel.config.Bulk {
		channel.receiveQueues[l.peer.index].push(frame{header, message})
	} else {
		channel.config.Handle(l.peer.index, message)
	}
	return nil
}
