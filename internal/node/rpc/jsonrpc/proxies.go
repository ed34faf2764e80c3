package jsonrpc

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// TrustedProxies lists the reverse proxies whose X-Forwarded-For header names the client of a request.
type TrustedProxies []netip.Prefix

// ParseTrustedProxies takes IP addresses and CIDR prefixes.
func ParseTrustedProxies(entries []string) (proxies TrustedProxies, _ error) {
	for _, entry := range entries {
		text := strings.TrimSpace(entry)
		prefix, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			prefix, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("trusted proxy %q must be an IP address or a CIDR prefix such as 10.0.0.0/24", entry)
		}
		proxies = append(proxies, prefix)
	}
	return proxies, nil
}

func (p TrustedProxies) containsAddress(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(address.Unmap().WithZone("")) })
}

// FindClientAddress reads X-Forwarded-For from the right for as long as a trusted proxy wrote the entry. A client
// can only add entries to the left of its own address. An entry without an address counts as the proxy that wrote it.
func (p TrustedProxies) FindClientAddress(remote netip.Addr, header http.Header) netip.Addr {
	for remaining := strings.Join(header.Values("X-Forwarded-For"), ","); p.containsAddress(remote); {
		separatorIndex := strings.LastIndexByte(remaining, ',')
		entry := strings.TrimSpace(remaining[separatorIndex+1:])
		address, err := netip.ParseAddr(entry)
		if withPort, portErr := netip.ParseAddrPort(entry); portErr == nil {
			address = withPort.Addr()
		} else if err != nil {
			break
		}
		remote, remaining = address, remaining[:max(separatorIndex, 0)]
	}
	return remote
}

// SetTrustedProxies must precede Serve.
func (s *Server) SetTrustedProxies(proxies TrustedProxies) { s.trustedProxies = proxies }

// identifyClients charges each connection to the client of its latest request, since a proxy reuses one for many clients.
func (s *Server) identifyClients(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer := getConnection(request)
		if address := s.trustedProxies.FindClientAddress(peer.remoteAddress, request.Header); address != peer.clientAddress {
			client := s.clients.NewClient(address)
			peer.clientAddress = address
			peer.client.Store(client)
			peer.lease.Transfer(client)
			peer.lease.SetIdle(true)
		}
		next.ServeHTTP(writer, request)
	})
}
