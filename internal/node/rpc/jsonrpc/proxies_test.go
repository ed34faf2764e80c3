package jsonrpc

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
)

func TestClientIsTheLastAddressThatATrustedProxyWrote(t *testing.T) {
	proxies, err := ParseTrustedProxies([]string{" 10.0.0.0/24", "::1", "::ffff:10.0.1.1"})
	require.NoError(t, err)
	for _, test := range []struct{ remote, headerLines, expected string }{
		{"192.0.2.9", "192.0.2.1", "192.0.2.9"},
		{"10.0.0.1", "", "10.0.0.1"},
		{"::ffff:10.0.0.1", "192.0.2.1", "192.0.2.1"},
		{"::1", "192.0.2.7, 192.0.2.1:443 ,10.0.1.1", "192.0.2.1"},
		{"10.0.0.1", "192.0.2.7\n[2001:db8::1]:80\n10.0.0.2", "2001:db8::1"},
		{"10.0.0.1", "192.0.2.7, unknown, 10.0.0.2", "10.0.0.2"},
		{"10.0.0.1", "10.0.0.3,10.0.0.2", "10.0.0.3"},
	} {
		header := http.Header{"X-Forwarded-For": strings.Split(test.headerLines, "\n")}
		require.Equal(t, test.expected, proxies.FindClientAddress(netip.MustParseAddr(test.remote), header).String(), test)
	}
	_, err = ParseTrustedProxies([]string{"proxy.example"})
	require.ErrorContains(t, err, `"proxy.example" must be an IP address`)
}

func FuzzClientCannotForgeItsAddress(f *testing.F) {
	f.Add("10.0.0.1, 192.0.2.7")
	f.Add(",[::1%,]:1,")
	proxies, client := TrustedProxies{netip.MustParsePrefix("10.0.0.0/24")}, netip.MustParseAddr("192.0.2.1")
	f.Fuzz(func(t *testing.T, forged string) {
		header := http.Header{"X-Forwarded-For": {forged + ", " + client.String()}}
		require.Equal(t, client, proxies.FindClientAddress(netip.MustParseAddr("10.0.0.1"), header))
	})
}

type addressKeyAPI struct{}

func (addressKeyAPI) GetAddressKey(ctx context.Context) string {
	address, _ := GetClient(ctx).GetKeys()
	return fmt.Sprintf("%p", address)
}

func TestOnlyATrustedProxySeparatesItsClients(t *testing.T) {
	for prefix, isTrusted := range map[string]bool{"127.0.0.1/32": true, "10.0.0.0/8": false} {
		s := startServer(t, time.Minute, netip.MustParsePrefix(prefix))
		require.NoError(t, s.RegisterAPI("test", addressKeyAPI{}))
		getAddressKey := func(scheme, forwarded string) (key string) {
			client, err := ethrpc.DialOptions(t.Context(), scheme+"://"+s.address, ethrpc.WithHeader("X-Forwarded-For", forwarded))
			require.NoError(t, err)
			defer client.Close()
			require.NoError(t, client.Call(&key, "test_getAddressKey"))
			return key
		}
		first := getAddressKey("http", "192.0.2.1")
		require.Equal(t, isTrusted, first != getAddressKey("http", "192.0.2.2"))
		require.Equal(t, first, getAddressKey("ws", "192.0.2.1"))
	}
}
