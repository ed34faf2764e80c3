package httptransport

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// droppingConnection discards what is written to it once isDropped is set, as a NAT without its mapping does.
type droppingConnection struct {
	net.Conn
	isDropped atomic.Bool
}

func (c *droppingConnection) Write(data []byte) (int, error) {
	if c.isDropped.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }

func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func TestOnlyADeadHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, protocols := make(pipeListener), new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		server := &http.Server{Protocols: protocols, Handler: http.RedirectHandler("/elsewhere", http.StatusFound)}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		var connections []*droppingConnection
		transport := New()
		transport.Protocols, transport.Proxy = protocols, nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			listener <- serverEnd
			connections = append(connections, &droppingConnection{Conn: clientEnd})
			return connections[len(connections)-1], nil
		}
		defer transport.CloseIdleConnections()
		httpClient := NewClient(transport)
		httpClient.Timeout = time.Second
		sendRequest := func() error {
			response, err := httpClient.Get("http://localhost/")
			if err != nil {
				return err
			}
			require.Equal(t, http.StatusFound, response.StatusCode)
			return response.Body.Close()
		}
		for range 2 {
			require.NoError(t, sendRequest())
			time.Sleep(10*ProbeInterval + ProbeInterval/2) // It ends between two pings.
		}
		require.Len(t, connections, 1)
		connections[0].isDropped.Store(true)
		require.Error(t, sendRequest())
		time.Sleep(2 * ProbeInterval)
		require.NoError(t, sendRequest())
		synctest.Wait()
		require.Greater(t, len(connections), 1) // net/http may also dial a spare one.
	})
}
