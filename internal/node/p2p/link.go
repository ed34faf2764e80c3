package p2p

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// defaultLinkTimeout is the time without progress in either direction that ends a link.
	defaultLinkTimeout   = 10 * time.Second
	keepalivesPerTimeout = 3
	// writeBufferBytes is the size of a full TLS record.
	writeBufferBytes = 16 << 10
	// maxSendQueueBytes bounds the unsent data of one link.
	maxSendQueueBytes = 8 << 20
)

// link is one authenticated connection. While idle it holds one goroutine and no write buffer.
type link struct {
	mesh   *Mesh
	peer   *peer
	lane   lane
	stream io.ReadWriter
	// connection is stream, for a later mesh.
	connection *tls.Conn
	handover   handover

	// ctx ends when the link does, with the cause that was passed to close.
	ctx      context.Context
	close    context.CancelCauseFunc
	detached chan struct{}

	sendQueue frameQueue
	window    followerWindow
	requests  requestTable
	// isReceivingResponse is set between the header of a response and the end of its body.
	isReceivingResponse atomic.Bool
}

func (m *Mesh) newLink(ctx context.Context, peer *peer, lane lane, stream io.ReadWriter) *link {
	l := &link{mesh: m, peer: peer, lane: lane, stream: stream, detached: make(chan struct{}), handover: handover{written: make(chan struct{})}}
	l.ctx, l.close = context.WithCancelCause(ctx)
	l.sendQueue = frameQueue{maxBytes: maxSendQueueBytes, consume: l.writeFrames}
	l.window.queue = frameQueue{maxBytes: maxSendQueueBytes, consume: l.releaseMessages}
	return l
}

// runLink serves connection until it fails, is replaced or ctx ends, and then closes it unless it is handed over.
// previous is the link from which it was handed over, or nil.
func (m *Mesh) runLink(ctx context.Context, peer *peer, lane lane, connection *tls.Conn, previous *link) {
	l := m.newLink(ctx, peer, lane, connection)
	l.connection = connection
	context.AfterFunc(l.ctx, func() {
		if !errors.Is(context.Cause(l.ctx), errHandedOver) {
			closeConnection(connection)
		}
	})
	l.sendKeepalives()
	if peer.attachLink(l) && !m.config.isFollower(peer.index) {
		for _, handle := range m.connectHandlers {
			handle(peer.index)
		}
	}
	if previous != nil {
		l.waitForHandover(previous)
	}
	l.close(l.readFrames())
	if lane == lanePriority && !m.config.isFollower(peer.index) {
		for _, handle := range m.disconnectHandlers {
			handle(peer.index)
		}
	}
	peer.detachLink(l)
	l.sendQueue.close()
	l.window.queue.close()

	level, cause := slog.LevelDebug, context.Cause(l.ctx)
	if errors.Is(cause, errkind.ErrInvalid) {
		peer.limits.warnings.Do(func() { level = slog.LevelWarn })
	}
	m.config.Logger.Log(ctx, level, "validator link closed", "peer", peer.index, "lane", lane, "error", cause)
}

// sendKeepalives sends one keepalive at once, and further ones until the link ends.
func (l *link) sendKeepalives() {
	if l.ctx.Err() == nil {
		l.sendQueue.push(newFrame(frameKeepalive, 0, 0, nil))
		time.AfterFunc(l.mesh.linkTimeout/keepalivesPerTimeout, l.sendKeepalives)
	}
}

// writeFrames coalesces frames into as few TLS records and system calls as possible.
func (l *link) writeFrames(frames []frame) {
	if l.handover.isWritten() {
		return
	}
	lastIndex := slices.IndexFunc(frames, func(f frame) bool { return f.kind == frameHandover })
	if lastIndex >= 0 {
		frames = frames[:lastIndex+1]
	}
	byteCount := 0
	for _, f := range frames {
		byteCount += frameHeaderBytes + len(f.body)
	}
	var err error
	if byteCount > writeBufferBytes && l.connection != nil {
		err = l.connection.NetConn().(*socketConn).coalesceWrites(func() error { return l.writeRecords(frames) })
	} else {
		err = l.writeRecords(frames)
	}
	if err != nil {
		l.close(err)
	} else if lastIndex >= 0 {
		close(l.handover.written)
	}
}

func (l *link) writeRecords(frames []frame) error {
	writer := l.mesh.writeBuffers.Get().(*bufio.Writer)
	defer l.mesh.writeBuffers.Put(writer)
	writer.Reset(l.stream)
	for _, f := range frames {
		if err := writeFrame(writer, f); err != nil {
			return err
		}
	}
	return writer.Flush()
}

func (l *link) readFrames() error {
	for l.ctx.Err() == nil {
		header, err := readFrameHeader(l.stream)
		if err != nil {
			return err
		}
		l.limitReceivedFrame(header)
		switch header.kind {
		case frameKeepalive:
			err = header.checkLength(0)
		case frameOffer:
			if err = header.checkLength(0); err == nil {
				l.recordOffer(&l.handover.peerEpoch, quorum.Epoch(header.requestID))
			}
		case frameHandover:
			if err = header.checkLength(0); err == nil {
				err = l.receiveHandover()
			}
		case frameMessage:
			err = l.receiveMessage(header)
		case frameRequest:
			err = l.receiveRequest(header)
		default:
			err = l.receiveResponse(header)
		}
		if err != nil {
			return err
		}
		l.chargeFrame(header)
	}
	return l.ctx.Err()
}
