package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"github.com/pinchain/pinchain/internal/platform/httptransport"
)

// openWebSocket connects to address. Unlike websocket.Dialer alone, it ends the handshake when ctx is canceled, and
// reports a refused one as an rpc.HTTPError.
func openWebSocket(ctx context.Context, address url.URL) (*websocket.Conn, error) {
	handshake := http.Request{Header: make(http.Header)}
	if address.User != nil {
		password, _ := address.User.Password()
		handshake.SetBasicAuth(address.User.Username(), password)
		address.User = nil
	}
	detachContext := func() bool { return true }
	dialer := websocket.Dialer{Proxy: http.ProxyFromEnvironment, ReadBufferSize: socketReadBufferBytes}
	dialer.NetDialContext = func(dialContext context.Context, network, host string) (net.Conn, error) {
		stream, err := httptransport.NewDialer().DialContext(dialContext, network, host)
		if err == nil {
			detachContext = context.AfterFunc(ctx, func() { _ = stream.Close() })
		}
		return stream, err
	}
	connection, response, err := dialer.DialContext(ctx, address.String(), handshake.Header) //nolint:bodyclose // the dialer has buffered the body
	switch {
	case !detachContext():
		return nil, ctx.Err()
	case err == nil:
		connection.SetReadLimit(maxReplyBytes)
		return connection, nil
	case response != nil && response.StatusCode >= http.StatusMultipleChoices:
		return nil, fmt.Errorf("%w: %w", err, rpc.HTTPError{StatusCode: response.StatusCode, Status: response.Status})
	case errors.Is(err, websocket.ErrBadHandshake):
		return nil, fmt.Errorf("%w: %w", errNoReply, err)
	}
	return nil, err
}
