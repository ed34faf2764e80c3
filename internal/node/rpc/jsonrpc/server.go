// Package jsonrpc serves JSON-RPC 2.0 over HTTP, over WebSocket and within the process, under one memory budget.
// Methods are declared as in go-ethereum's rpc package, whose server cannot account for a message before
// it is decoded or until its reply is written.
//
// Invariants:
//   - A message holds a lease on the budget from its first bytes until its reply is written. The lease grows
//     before the memory is allocated; a method with a large result does that by calling ReserveResult.
//   - A message gets a goroutine only after its CPU time and its lease. No call starts on a closed connection.
//   - A revoked lease cancels its message. If the message is being transferred, the connection is closed.
//   - Every transfer, JSON value and call is charged to one throttle, which bounds the CPU time outside the workers.
package jsonrpc

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// Server dispatches messages to methods. It is safe for concurrent use.
type Server struct {
	logger *slog.Logger
	// panicLog bounds the log text that requests can cause.
	panicLog rate.Sometimes
	// methods maps each name to its *method.
	methods sync.Map

	trustedProxies                                 TrustedProxies
	clients                                        *fairshare.Registry
	connectionMemory, waitingMemory, messageMemory *fairshare.Quota
	writeBufferMemory                              *semaphore.Weighted
	workers                                        *fairshare.Pool
	throttle                                       *fairshare.Throttle
	// webSockets has each open *webSocket as a key.
	webSockets sync.Map
}

// NewServer returns a server without methods, which decodes large messages on workers.
func NewServer(workers *fairshare.Pool, throttle *fairshare.Throttle, logger *slog.Logger) *Server {
	return &Server{
		logger:            logger,
		panicLog:          rate.Sometimes{Interval: time.Minute},
		clients:           fairshare.NewRegistry(),
		connectionMemory:  fairshare.NewQuota(min(connectionBudgetBytes, int64(process.GetConnectionLimit())*connectionOverheadBytes), connectionIdleTimeout),
		waitingMemory:     fairshare.NewQuota(waitingBudgetBytes, waitingIdleTimeout),
		messageMemory:     fairshare.NewQuota(messageBudgetBytes, transferIdleTimeout),
		writeBufferMemory: semaphore.NewWeighted(writeBufferBudgetBytes),
		workers:           workers,
		throttle:          throttle,
	}
}

// GetMemoryUsage returns the leased bytes of the budget.
func (s *Server) GetMemoryUsage() int64 {
	return s.connectionMemory.GetUsage() + s.waitingMemory.GetUsage() + s.messageMemory.GetUsage()
}

// Serve passes the requests on listener to handler, which routes them to ServeHTTP, ServeWebSocket or a
// result of LimitHandler. When ctx ends or listener fails, it sends the last replies and closes every connection.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener, handler http.Handler) error {
	connectionsCtx, closeConnections := context.WithCancel(context.WithoutCancel(ctx))
	defer closeConnections()
	httpServer := &http.Server{
		Handler:        s.identifyClients(handler),
		ReadTimeout:    httpReadTimeout,
		IdleTimeout:    httpIdleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
		ConnContext: func(_ context.Context, accepted net.Conn) context.Context {
			return context.WithValue(connectionsCtx, connectionKey{}, accepted)
		},
		ConnState: func(accepted net.Conn, state http.ConnState) { accepted.(*connection).observeState(state) },
	}
	served := make(chan error, 1)
	go func() { served <- httpServer.Serve(budgetListener{listener, s}) }()
	select {
	case err := <-served:
		return errors.Join(err, s.drainConnections(httpServer))
	case <-ctx.Done():
		err := s.drainConnections(httpServer)
		<-served //nolint:errcheck // after Shutdown it is http.ErrServerClosed
		return err
	}
}

func (s *Server) drainConnections(httpServer *http.Server) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	var group sync.WaitGroup
	for socket := range s.webSockets.Range {
		group.Go(func() { socket.(*webSocket).drainReplies(ctx) })
	}
	if httpServer.Shutdown(ctx) != nil {
		err = httpServer.Close()
	}
	group.Wait()
	return err
}
