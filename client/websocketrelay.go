package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
)

// dialThroughRelay returns go-ethereum's client for the WebSocket at address. That client has no hook between receiving
// a message and decoding it, so each of its connections is a pipe to a relay that applies checkReply.
func dialThroughRelay(ctx context.Context, address url.URL) (*rpc.Client, error) {
	dialer := websocket.Dialer{ReadBufferSize: socketReadBufferBytes, NetDialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		remote, err := openWebSocket(ctx, address)
		if err != nil {
			return nil, err
		}
		clientEnd, relayEnd := net.Pipe()
		go runRelay(relayEnd, remote)
		return clientEnd, nil
	}}
	return rpc.DialOptions(ctx, "ws://relay.invalid", rpc.WithWebsocketDialer(dialer), rpc.WithWebsocketMessageSizeLimit(maxReplyBytes))
}

// runRelay accepts a WebSocket on pipe and connects it to remote, until either fails. It closes both.
func runRelay(pipe net.Conn, remote *websocket.Conn) {
	defer pipe.Close()
	defer remote.Close()
	buffers := bufio.NewReadWriter(bufio.NewReader(pipe), bufio.NewWriter(pipe))
	request, err := http.ReadRequest(buffers.Reader)
	if err != nil {
		return
	}
	upgrader := websocket.Upgrader{Error: func(http.ResponseWriter, *http.Request, int, error) {}}
	local, err := upgrader.Upgrade(pipeHijacker{pipe: pipe, buffers: buffers}, request, nil)
	if err != nil {
		return
	}
	// The client's pings must detect a dead node, so the relay does not answer them itself.
	local.SetPingHandler(func(data string) error { return writeControl(remote, websocket.PingMessage, []byte(data)) })
	remote.SetPongHandler(func(data string) error { return writeControl(local, websocket.PongMessage, []byte(data)) })
	go func() {
		defer remote.Close()
		relayMessages(local, remote, func([]byte) error { return remote.SetWriteDeadline(time.Now().Add(socketWriteTimeout)) })
	}()
	relayMessages(remote, local, checkReply)
}

// relayMessages calls prepareWrite before it writes a message. After the first failure, it sends the cause in a close message.
func relayMessages(source, destination *websocket.Conn, prepareWrite func(message []byte) error) {
	for {
		messageType, message, err := source.ReadMessage()
		if err == nil {
			err = prepareWrite(message)
		}
		if err == nil {
			err = destination.WriteMessage(messageType, message)
		}
		if err == nil {
			continue
		}
		code := websocket.CloseInternalServerErr
		if closure, isClosure := errors.AsType[*websocket.CloseError](err); isClosure && closure.Code != websocket.CloseAbnormalClosure {
			code, err = closure.Code, errors.New(closure.Text)
		}
		_ = writeControl(destination, websocket.CloseMessage, websocket.FormatCloseMessage(code, fmt.Sprintf("%.120s", err)))
		return
	}
}

func writeControl(connection *websocket.Conn, messageType int, data []byte) error {
	return connection.WriteControl(messageType, data, time.Now().Add(socketWriteTimeout))
}

// pipeHijacker gives a pipe to a websocket.Upgrader, which calls only Hijack if its Error function is set.
type pipeHijacker struct {
	http.ResponseWriter
	pipe    net.Conn
	buffers *bufio.ReadWriter
}

func (h pipeHijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) { return h.pipe, h.buffers, nil }
