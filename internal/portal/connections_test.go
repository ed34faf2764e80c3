package portal

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
)

func TestConnectionReplacesOneOfTheAddressThatHoldsAll(t *testing.T) {
	const limit = 8
	for name, isBehindProxy := range map[string]bool{"direct": false, "behind a trusted proxy": true} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			var proxies jsonrpc.TrustedProxies
			if isBehindProxy {
				proxies = append(proxies, netip.MustParsePrefix("127.0.0.1/32"))
			}
			limitConnections(server.Config, limit, proxies)
			server.Start()
			t.Cleanup(server.Close)
			// sendRequest leaves its connection open.
			sendRequest := func(clientIndex byte) (*bufio.Reader, error) {
				var dialer net.Dialer
				if !isBehindProxy {
					dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, clientIndex)}
				}
				connection, err := dialer.Dial("tcp", server.Listener.Addr().String())
				require.NoError(t, err)
				t.Cleanup(func() { _ = connection.Close() })
				require.NoError(t, connection.SetDeadline(time.Now().Add(requestTimeout)))
				_, _ = fmt.Fprintf(connection, "GET / HTTP/1.1\r\nHost: localhost\r\nX-Forwarded-For: 192.0.2.%d\r\n\r\n", clientIndex)
				reader := bufio.NewReader(connection)
				response, err := http.ReadResponse(reader, nil)
				if err != nil {
					return nil, err
				}
				return reader, response.Body.Close()
			}
			closures := make(chan error, limit)
			for range limit {
				reader, err := sendRequest(2)
				require.NoError(t, err)
				go func() {
					_, err := reader.ReadByte()
					closures <- err
				}()
			}
			if !isBehindProxy {
				_, err := sendRequest(2)
				require.Error(t, err, "a further connection of the same address")
			}
			_, err := sendRequest(3)
			require.NoError(t, err)
			require.ErrorIs(t, <-closures, io.EOF)
			require.Empty(t, closures, "further closed connections")
		})
	}
}
