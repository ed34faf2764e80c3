// Package portal serves the web app with which a borrower uses Dolmen Lend from a browser wallet.
//
// Invariants:
//   - It holds no key of a borrower. Its own key only pays for claimFirstDeposit, which the contract limits.
//   - The page loads nothing from another origin, and its policy forbids every HTML injection sink.
//   - assets/*.gen.* are built from web/ by `make portal`, and committed so that `go build` needs no Node.js.
package portal

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/platform/webpolicy"
)

const (
	// DefaultListenAddress is where `pinchain portal` listens.
	DefaultListenAddress = "127.0.0.1:8550"

	readTimeout = 10 * time.Second
	// requestTimeout bounds the work for one request, and writeTimeout also its reply.
	requestTimeout = time.Minute
	writeTimeout   = requestTimeout + 10*time.Second
)

//go:embed assets
var embeddedFiles embed.FS

// Config configures the portal.
type Config struct {
	// GenesisText is the content of the genesis file, against which the page verifies receipts.
	GenesisText string
	Deployment  lend.Deployment
	// RPCURLs lists the HTTP endpoints of the nodes, in the order of preference.
	RPCURLs []string
	// Sponsor pays for the first claims of accounts without gas. It may be nil.
	Sponsor Sponsor
	// AllowedHosts lists the names that a Host header may have, beside localhost and IP addresses.
	AllowedHosts []string
	// TrustedProxies lists the addresses or CIDR prefixes of the proxies whose X-Forwarded-For names the client.
	TrustedProxies []string
	Logger         *slog.Logger
}

// NewHandler returns the handler of the page and its three endpoints.
func NewHandler(config Config) (http.Handler, error) {
	assets, assetsErr := fs.Sub(embeddedFiles, "assets")
	proxy, proxyErr := newRPCProxy(config.RPCURLs)
	trustedProxies, trustErr := jsonrpc.ParseTrustedProxies(config.TrustedProxies)
	if err := cmp.Or(assetsErr, proxyErr, trustErr); err != nil {
		return nil, err
	}
	pageConfig := map[string]any{"genesisText": config.GenesisText, "deployment": config.Deployment, "hasSponsor": config.Sponsor != nil}
	routes := http.NewServeMux()
	routes.Handle("GET /", gzhttp.GzipHandler(http.FileServerFS(assets)))
	routes.HandleFunc("GET /config.json", func(writer http.ResponseWriter, _ *http.Request) { writeJSON(writer, http.StatusOK, pageConfig) })
	routes.Handle("POST /rpc", requireJSON(newSlotLimiter(proxy, trustedProxies)))
	routes.Handle("POST /first-claim", requireJSON(firstClaimHandler{config.Sponsor, config.Logger}))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if host := (&url.URL{Host: request.Host}).Hostname(); !webpolicy.IsHostAllowed(config.AllowedHosts, host) {
			http.Error(writer, fmt.Sprintf("host %q is not allowed: start the portal with --allowed-host", host), http.StatusForbidden)
			return
		}
		writer.Header().Set("Content-Security-Policy", webpolicy.ContentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-cache")
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		routes.ServeHTTP(writer, request.WithContext(ctx))
	}), nil
}

// Serve runs handler at listener until ctx ends. trustedProxies is that of Config.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, trustedProxies []string) error {
	proxies, err := jsonrpc.ParseTrustedProxies(trustedProxies)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadTimeout: readTimeout, WriteTimeout: writeTimeout}
	limitConnections(server, process.GetConnectionLimit(), proxies)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// requireJSON keeps out the pages of other origins: a browser sends JSON for them only after a preflight request,
// which the portal does not answer. A wallet extension needs none.
func requireJSON(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != "application/json" {
			http.Error(writer, "Content-Type must be application/json", http.StatusUnsupportedMediaType)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value) // Only a closed connection fails.
}
