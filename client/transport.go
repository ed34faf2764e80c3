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

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/internal/platform/httptransport"
)

const (
	// maxIdleConnections bounds the pooled HTTP connections to one node. Each waiting send occupies
	// a connection, and one block releases thousands at once; net/http's default keeps only 2.
	maxIdleConnections = 16384
	// maxReplyBytes bounds what a node can make a Client read in all its open replies.
	maxReplyBytes = 256 << 20
)

func newTransport() *http.Transport {
	transport := httptransport.New()
	// A node compresses nothing, and a compressed reply would let it spend a thousand times its bandwidth in memory.
	transport.MaxIdleConnsPerHost, transport.DisableCompression = maxIdleConnections, true
	return transport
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
		limiter := &replyLimiter{next: transport}
		connection, err := rpc.DialOptions(ctx, rawURL, rpc.WithHTTPClient(httptransport.NewClient(replyChecker{limiter})))
		return connection, httpTransport{url: rawURL, client: httptransport.NewClient(limiter)}, err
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
