package p2p

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/pinchain/pinchain/internal/platform/errkind"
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

	// ctx ends when the link does, with the cause that was passed to close.
	ctx      context.Context
	close    context.CancelCauseFunc
	detached chan struct{}

	sendQueue frameQueue
	requests  requestTable
}

func (m *Mesh) newLink(ctx context.Context, peer *peer, lane lane, stream io.ReadWriter) *link {
	l := &link{mesh: m, peer: peer, lane: lane, stream: stream, detached: make(chan struct{})}
	l.ctx, l.close = context.WithCancelCause(ctx)
	l.sendQueue = frameQueue{maxBytes: maxSendQueueBytes, consume: l.writeFrames}
	return l
}

// runLink serves connection until it fails, is replaced or ctx ends, and then closes it.
func (m *Mesh) runLink(ctx context.Context, peer *peer, lane lane, connection *tls.Conn) {
	l := m.newLink(ctx, peer, lane, connection)
	// tls.Conn.Close would write an alert, which can block.
	context.AfterFunc(l.ctx, func() { _ = connection.NetConn().Close() })
	l.sendKeepalives()
	if peer.attachLink(l) && !m.config.isFollower(peer.index) {
		for _, handle := range m.connectHandlers {
			handle(peer.index)
		}
	}
	l.close(l.readFrames())
	if lane == lanePriority && !m.config.isFollower(peer.index) {
		for _, handle := range m.disconnectHandlers {
			handle(peer.index)
		}
	}
	peer.detachLink(l)
	l.sendQueue.close()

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

// writeFrames coalesces frames into as few TLS records as possible.
func (l *link) writeFrames(frames []frame) {
	writer := l.mesh.writeBuffers.Get().(*bufio.Writer)
	defer l.mesh.writeBuffers.Put(writer)
	writer.Reset(l.stream)
	for _, f := range frames {
		if writeFrame(writer, f) != nil {
			break // Flush returns the same error.
		}
	}
	if err := writer.Flush(); err != nil {
		l.close(err)
	}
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
