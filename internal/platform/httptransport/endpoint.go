package httptransport

import (
	"cmp"
	"net"
	"net/netip"
	"net/url"
	"path"
	"strings"
)

var defaultPortByScheme = map[string]string{"http": "80", "ws": "80", "https": "443", "wss": "443"}

// NormalizeEndpoint returns one string for all spellings of the server and path of rawURL, over HTTP or WebSocket. It resolves no
// name but localhost. A malformed URL is returned unchanged.
func NormalizeEndpoint(rawURL string) string {
	address, err := url.Parse(rawURL)
	if err != nil {
		return rawURL
	}
	host := strings.TrimSuffix(strings.ToLower(address.Hostname()), ".")
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	if host == "localhost" || host == "::1" {
		host = "127.0.0.1"
	}
	port := cmp.Or(strings.TrimLeft(address.Port(), "0"), defaultPortByScheme[address.Scheme])
	return net.JoinHostPort(host, port) + path.Clean("/"+address.Path) + "?" + address.Query().Encode()
}
