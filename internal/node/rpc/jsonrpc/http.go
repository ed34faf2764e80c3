package jsonrpc

import (
	"context"
	"errors"
	"io"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"

	ethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
)

// contentTypes has go-ethereum's list. A browser sends none of them to another origin without a preflight.
var contentTypes = []string{"application/json", "application/json-rpc", "application/jsonrequest"}

// ServeHTTP answers the message in the body of a request from Serve.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); {
	case request.Method != http.MethodPost:
		http.Error(writer, "method not allowed, expected POST", http.StatusMethodNotAllowed)
		return
	case request.ContentLength > MaxRequestBytes:
		http.Error(writer, errRequestTooLarge.Error(), http.StatusRequestEntityTooLarge)
		return
	case !slices.Contains(contentTypes, mediaType):
		http.Error(writer, "invalid content type, only application/json is supported", http.StatusUnsupportedMediaType)
		return
	}
	peer := getConnection(request)
	m := s.newMessage(request.Context(), peer.client.Load(), peer.abortTransfers)
	defer m.releaseResources()
	switch reply, err := m.answerBody(request.Body, peer); {
	case errors.Is(err, errRequestTooLarge):
		http.Error(writer, err.Error(), http.StatusRequestEntityTooLarge)
	case errors.Is(err, ErrOutOfMemory), errors.Is(err, errOutOfCPUTime), errors.Is(err, fairshare.ErrQueueTimeout):
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case err != nil && peer.hasReadTimedOut.Load():
		http.Error(writer, "timeout while reading the request body", http.StatusServiceUnavailable)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	default:
		byteCount := countBytes(reply)
		m.beginReply(byteCount)
		writer.Header().Set("Content-Type", contentTypes[0])
		writer.Header().Set("Content-Length", strconv.Itoa(byteCount))
		writeReply(writer, peer, reply)
	}
}

// writeReply sends a receipt proof in one system call, where net/http would need two. A failed write has closed the connection.
func writeReply(writer http.ResponseWriter, peer *connection, reply net.Buffers) {
	if countBytes(reply) > smallMessageBytes {
		_, _ = reply.WriteTo(writer)
		return
	}
	peer.bufferWrites(countBytes(reply))
	_, _ = reply.WriteTo(writer)
	_ = http.NewResponseController(writer).Flush()
	_ = peer.flushWrites()
}

// answerBody takes a nil peer for a client in this process.
func (m *message) answerBody(body io.Reader, peer *connection) (net.Buffers, error) {
	text, err := m.admitMessage(body)
	if err != nil {
		return nil, err
	}
	if peer != nil {
		peer.lease.BeginUse()
		defer peer.lease.EndUse()
	}
	return m.answerText(&text)
}

// LimitHandler charges each request from Serve to the budget while next, which must use little memory, answers it.
func LimitHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !getConnection(request).addRequestBytes(pageOverheadBytes) {
			http.Error(writer, ErrOutOfMemory.Error(), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// DialInProcess returns a client without a socket. It shares no address with a remote client, and cannot subscribe.
func (s *Server) DialInProcess() *ethrpc.Client {
	transport := inProcessTransport{s, s.clients.NewClient(netip.Addr{})}
	client, err := ethrpc.DialOptions(context.Background(), "http://localhost", ethrpc.WithHTTPClient(&http.Client{Transport: transport}))
	if err != nil {
		panic(err) // Only a malformed URL fails.
	}
	return client
}

type inProcessTransport struct {
	server *Server
	client *fairshare.Client
}

func (t inProcessTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	m := t.server.newMessage(request.Context(), t.client, func() {})
	defer m.releaseResources()
	reply, err := m.answerBody(request.Body, nil)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(&reply)}, nil
}
