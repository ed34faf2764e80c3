package client

import (
	"bufio"
	"bytes"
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

// barrierMethod names a notification that the client sends to its own relay, and that no node receives.
//
// If a read fails, go-ethereum's client fails every pending call except one that it is still sending. That call
// would hang if its write had succeeded. Sends are serial, so a relay reports a failure only after it has read a barrier,
// and then reads nothing. Every earlier call thus fails, and every later one is sent on a new connection.
const barrierMethod = "relay_barrier"

// dialThroughRelay returns go-ethereum's client for the WebSocket at address. That client has no hook between receiving
// a message and decoding it, so each of its connections is a pipe to a relay that applies checkReply.
func dialThroughRelay(ctx context.Context, address url.URL) (*rpc.Client, error) {
	return dialRelay(ctx, net.Pipe, func(ctx context.Context) (*websocket.Conn, error) { return openWebSocket(ctx, address) })
}

func dialRelay(ctx context.Context, newPipe func() (net.Conn, net.Conn), openRemote func(context.Context) (*websocket.Conn, error)) (connection *rpc.Client, _ error) {
	dialed := make(chan struct{})
	defer close(dialed)
	sendBarrier := func(ctx context.Context) {
		if <-dialed; connection != nil {
			_ = connection.Notify(ctx, barrierMethod) // It fails only if the pipe is closed or ctx has ended.
		}
	}
	dialer := websocket.Dialer{ReadBufferSize: socketReadBufferBytes, NetDialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		remote, err := openRemote(ctx)
		if err != nil {
			return nil, err
		}
		clientEnd, relayEnd := newPipe()
		go runRelay(relayEnd, remote, sendBarrier)
		return clientEnd, nil
	}}
	return rpc.DialOptions(ctx, "ws://relay.invalid", rpc.WithWebsocketDialer(dialer), rpc.WithWebsocketMessageSizeLimit(maxReplyBytes))
}

// runRelay accepts a WebSocket on pipe and connects it to remote, until either fails. It closes both.
func runRelay(pipe net.Conn, remote *websocket.Conn, sendBarrier func(context.Context)) {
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
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	// go-ethereum's client postpones its ping at each write, so the relay answers those and sends its own.
	remotePinger := newPinger(remote)
	go func() {
		if remotePinger.sendPings(ctx) != nil {
			_ = remote.Close() // relayReplies then fails.
		}
	}()
	failures := make(chan error, 1)
	go func() {
		failures <- relayReplies(remotePinger, local)
		_ = remote.Close()
		if ctx.Err() == nil {
			sendBarrier(ctx)
		}
	}()
	for {
		messageType, message, err := local.ReadMessage()
		switch {
		case err != nil:
			cancel()
			writeClosure(remote, err)
			return
		case string(bytes.TrimSpace(message)) != `{"jsonrpc":"2.0","method":"`+barrierMethod+`"}`:
			if remote.SetWriteDeadline(time.Now().Add(socketWriteTimeout)) != nil || remote.WriteMessage(messageType, message) != nil {
				_ = remote.Close() // relayReplies then fails.
			}
		case len(failures) > 0:
			cancel()
			writeClosure(local, <-failures)
			return
		}
	}
}

// relayReplies returns the first failure.
func relayReplies(remote *pinger, local *websocket.Conn) error {
	for {
		var message bytes.Buffer
		messageType, err := remote.readMessage(&message)
		if err == nil {
			err = checkReply(message.Bytes())
		}
		if err == nil {
			err = local.WriteMessage(messageType, message.Bytes())
		}
		if err != nil {
			return err
		}
	}
}

// writeClosure sends cause in a close message.
func writeClosure(connection *websocket.Conn, cause error) {
	code := websocket.CloseInternalServerErr
	if closure, isClosure := errors.AsType[*websocket.CloseError](cause); isClosure && closure.Code != websocket.CloseAbnormalClosure {
		code, cause = closure.Code, errors.New(closure.Text)
	}
	_ = writeControl(connection, websocket.CloseMessage, websocket.FormatCloseMessage(code, fmt.Sprintf("%.120s", cause)))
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
