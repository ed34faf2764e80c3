package rpc

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/gorilla/websocket"
	"github.com/rs/cors"

	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/webpolicy"
)

// validateAccessLists refuses entries that could never match a request.
func validateAccessLists(config Config) error {
	for _, host := range config.AllowedHosts {
		if host != webpolicy.Wildcard && (host == "" || strings.ContainsAny(host, ":/* ")) {
			return fmt.Errorf("allowed RPC host %q must be %q or a host name without scheme and port", host, webpolicy.Wildcard)
		}
	}
	for _, origin := range config.AllowedOrigins {
		_, host, _ := strings.Cut(origin, "://")
		if origin != webpolicy.Wildcard && (host == "" || strings.Contains(host, "/") || strings.ContainsAny(origin, "* ")) {
			return fmt.Errorf("allowed RPC origin %q must be %q or have the form scheme://host[:port]", origin, webpolicy.Wildcard)
		}
	}
	return nil
}

// newHandler keeps web pages from using a node that their visitor's browser can reach: the Origin
// check stops cross-site requests, and the Host check stops DNS rebinding.
func (s *Server) newHandler() http.Handler {
	isOriginAllowed := func(origin string) bool { return webpolicy.IsListed(s.config.AllowedOrigins, origin) }
	httpHandler := cors.New(cors.Options{
		AllowOriginFunc: isOriginAllowed, AllowedMethods: []string{http.MethodPost}, AllowedHeaders: []string{webpolicy.Wildcard},
	}).Handler(s.transport)
	pages := jsonrpc.LimitHandler(s.config.Pages)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host, origin := (&url.URL{Host: request.Host}).Hostname(), request.Header.Get("Origin")
		switch {
		case !webpolicy.IsHostAllowed(s.config.AllowedHosts, host):
			http.Error(writer, fmt.Sprintf("host %q is not among the node's allowed RPC hosts", host), http.StatusForbidden)
		case (request.Method == http.MethodGet || request.Method == http.MethodHead) && !websocket.IsWebSocketUpgrade(request):
			pages.ServeHTTP(writer, request) // Without CORS headers, no other origin can read the reply.
		case origin != "" && !isOriginAllowed(origin):
			http.Error(writer, fmt.Sprintf("origin %q is not among the node's allowed RPC origins", origin), http.StatusForbidden)
		case websocket.IsWebSocketUpgrade(request):
			s.transport.ServeWebSocket(writer, request)
		default:
			httpHandler.ServeHTTP(writer, request)
		}
	})
}
