package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	socketPingInterval = 10 * time.Second
	// maxUnansweredPings allows for a node that reads no frames while the socket is at its limit of unanswered requests.
	maxUnansweredPings = 4
)

// pinger detects a dead node on one WebSocket, whatever the client sends meanwhile.
type pinger struct {
	connection      *websocket.Conn
	unansweredCount atomic.Int32
}

// newPinger must precede the first read of connection.
func newPinger(connection *websocket.Conn) *pinger {
	p := &pinger{connection: connection}
	connection.SetPongHandler(func(string) error { p.unansweredCount.Store(0); return nil })
	return p
}

// sendPings returns nil when ctx ends, or an error once the node has sent no pong and no part of a message since maxUnansweredPings pings.
func (p *pinger) sendPings(ctx context.Context) error {
	for concurrency.Sleep(ctx, socketPingInterval) {
		if p.unansweredCount.Add(1) > maxUnansweredPings {
			return fmt.Errorf("%w: the node sent nothing after %d WebSocket pings", errNoReply, maxUnansweredPings)
		}
		_ = writeControl(p.connection, websocket.PingMessage, nil) // An unsent ping counts as unanswered.
	}
	return nil
}

// readMessage appends the next message to buffer. Each part counts as an answer, because a pong waits behind a long message.
func (p *pinger) readMessage(buffer *bytes.Buffer) (messageType int, err error) {
	messageType, message, err := p.connection.NextReader()
	if err == nil {
		_, err = buffer.ReadFrom(progressReader{message, p})
	}
	return messageType, err
}

type progressReader struct {
	message io.Reader
	pinger  *pinger
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.pinger.unansweredCount.Store(0)
	return r.message.Read(buffer)
}
