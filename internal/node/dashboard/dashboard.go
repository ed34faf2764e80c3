// Package dashboard serves a node's embedded web page and the two JSON endpoints that it reads.
//
// Invariants:
//   - All work happens inside a request. Viewers share one overview, so their number does not
//     multiply its cost.
//   - The local chain is read through the node's RPC methods, so the page shows no more than a
//     client may see, under the same limits.
//   - The page loads nothing from another origin, and its policy forbids every HTML injection sink.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/metrics"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/webpolicy"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// overviewLifetime is the time for which requests share one overview.
	overviewLifetime = 500 * time.Millisecond
	overviewTimeout  = 5 * time.Second
)

//go:embed assets
var embeddedFiles embed.FS

// Config holds the sources of the dashboard's data.
type Config struct {
	Network *protocol.Network
	Version string
	// LendPath is the Dolmen Lend deployment record. It is read at each loan lookup, and may be absent.
	LendPath string

	// Client is connected to this node.
	Client  *client.Client
	Headers *headertree.Tree
	// FetchPeerTips returns an external tip or nil for each validator.
	FetchPeerTips      func(context.Context) []*headertree.Node
	ListConnectedPeers func() []quorum.ValidatorIndex
	ReadLatencies      func() metrics.Latencies
}

type server struct {
	Config

	mutex          sync.Mutex
	overview       []byte
	overviewError  error
	overviewExpiry time.Time
	reorgs         reorgHistory
}

// NewHandler returns the handler of the page at "/", its assets, and "/api/".
func NewHandler(config Config) http.Handler {
	s := &server{Config: config}
	assets, _ := fs.Sub(embeddedFiles, "assets") // It fails only for an invalid name.
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(assets))
	routes.HandleFunc("GET /api/overview", func(writer http.ResponseWriter, request *http.Request) {
		encoding, err := s.getSharedOverview(request.Context())
		writeReply(writer, encoding, err)
	})
	routes.HandleFunc("GET /api/lookup", func(writer http.ResponseWriter, request *http.Request) {
		encoding, err := encodeResult(s.lookUpQuery(request.Context(), request.URL.Query().Get("query")))
		writeReply(writer, encoding, err)
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", webpolicy.ContentSecurityPolicy)
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		routes.ServeHTTP(writer, request)
	})
}

func (s *server) getSharedOverview(ctx context.Context) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().After(s.overviewExpiry) {
		// Other requests share the result, so the end of this one must not cancel it.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), overviewTimeout)
		defer cancel()
		s.overview, s.overviewError = encodeResult(s.buildOverview(readiness.MarkStatusRead(ctx)))
		s.overviewExpiry = time.Now().Add(overviewLifetime)
	}
	return s.overview, s.overviewError
}

func encodeResult(result any, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

func writeReply(writer http.ResponseWriter, encoding []byte, err error) {
	if failure, isQueryError := errors.AsType[queryError](err); isQueryError {
		http.Error(writer, failure.message, failure.statusCode)
		return
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(encoding) // It fails only if the browser has disconnected.
}
