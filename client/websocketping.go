package client

import (
	"fmt"
	"io"
	"time"

	"github.com/gorilla/websocket"
)

const (
	socketPingInterval = 10 * time.Second
	// maxUnansweredPings allows for a node that reads no frames while the socket is at its limit of unanswered requests.
	maxUnansweredPings = 4
)

// sendPings returns an error once the node has sent no pong and no part of a reply since maxUnansweredPings pings.
func (s *socket) sendPings() error {
	for {
		select {
		case <-time.After(socketPingInterval):
		case <-s.lifetime.Done():
			return nil
		}
		if s.unansweredPingCount.Add(1) > maxUnansweredPings {
			return fmt.Errorf("%w: the node sent nothing after %d WebSocket pings", errNoReply, maxUnansweredPings)
		}
		_ = writeControl(s.connection, websocket.PingMessage, nil) // An unsent ping counts as unanswered.
	}
}

// progressReader resets the unansweredPingCount of socket at each read, because a pong waits behind a long reply.
type progressReader struct {
	message io.Reader
	socket  *socket
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.socket.unansweredPingCount.Store(0)
	return r.message.Read(buffer)
}
