package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// maxIdleConnections bounds the pooled HTTP connections to one node. Each waiting send occupies
	// a connection, and one block releases thousands at once; net/http's default keeps only 2.
	maxIdleConnections = 16384
	// idleConnectionTimeout is below the node's, so that no request races with the node's close.
	idleConnectionTimeout = 90 * time.Second
	// maxReplyBytes bounds what a node can make one call read.
	maxReplyBytes = 256 << 20
)

func newTransport() *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     idleConnectionTimeout,
	}
}

func dialRPC(ctx context.Context, rawURL string, transport http.RoundTripper) (*rpc.Client, proofTransport, error) {
	// go-ethereum would open any other string as the path of an IPC socket.
	if scheme, _, _ := strings.Cut(rawURL, "://"); !slices.Contains([]string{"http", "https", "ws", "wss"}, strings.ToLower(scheme)) {
		return nil, nil, errors.New("the URL must start with http://, https://, ws:// or wss://")
	}
	address, err := url.Parse(rawURL)
	if err != nil {
		return nil, nil, err
	}
	if strings.HasPrefix(address.Scheme, "http") {
		limiter := replyLimiter{transport}
		connection, err := rpc.DialOptions(ctx, rawURL, rpc.WithHTTPClient(newHTTPClient(replyChecker{limiter})))
		return connection, httpTransport{url: rawURL, client: newHTTPClient(limiter)}, err
	}
	connection, err := dialThroughRelay(ctx, *address)
	if err != nil {
		return nil, nil, err
	}
	proofs, err := dialWebSocket(ctx, address)
	if err != nil {
		connection.Close()
		return nil, nil, err
	}
	return connection, proofs, nil
}

func newHTTPClient(transport http.RoundTripper) *http.Client {
	// A node is not trusted to direct requests to another host.
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// replyChecker applies checkReply to each response that go-ethereum's client would decode.
type replyChecker struct {
	next http.RoundTripper
}

func (c replyChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.next.RoundTrip(request)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		return response, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err := cmp.Or(err, checkReply(reply)); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(reply))
	return response, nil
}

// replyLimiter fails the read of a response body at maxReplyBytes.
type replyLimiter struct {
	next http.RoundTripper
}

func (l replyLimiter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.next.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxReplyBytes)
	}
	return response, err
}
