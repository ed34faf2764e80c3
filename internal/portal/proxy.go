package portal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/httptransport"
)

const (
	// maxRequestBytes holds the largest transaction in hex.
	maxRequestBytes = 512 << 10
	// maxBufferedReplyBytes is the part of a reply that the portal holds. A longer reply is an answer, and its rest is streamed.
	maxBufferedReplyBytes = 1 << 20
	// maxActiveRequests bounds the memory of the buffered requests and replies.
	maxActiveRequests = 256
	// maxForwardedForBytes holds 12 IPv6 addresses, and is far below a node's limit for the headers of a request.
	maxForwardedForBytes = 512
	// nodeOffsetHeader makes a request start that many nodes after the current one. With it the page asks every node for a
	// receipt, which one dishonest node could withhold.
	nodeOffsetHeader   = "Pinchain-Node-Offset"
	forwardedForHeader = "X-Forwarded-For"
)

// rpcProxy forwards JSON-RPC to one node for as long as that answers, and then to the next.
// sends.go has the rule for the errors of a repeated send, nonces.go that for nonces, and filters.go keeps each filter at its node.
type rpcProxy struct {
	nodes        []*upstreamNode
	client       *http.Client
	currentIndex atomic.Int64
}

func newRPCProxy(urls []string) (*rpcProxy, error) {
	if len(urls) == 0 {
		return nil, errors.New("the portal needs at least one --rpc URL")
	}
	var nodes []*upstreamNode
	for _, text := range urls {
		if parsed, err := url.Parse(text); err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("--rpc is %q, expected an http or https URL", text)
		}
		nodes = append(nodes, &upstreamNode{url: text})
	}
	transport := httptransport.New()
	transport.Proxy, transport.MaxIdleConnsPerHost, transport.IdleConnTimeout = nil, maxActiveRequests, readTimeout
	return &rpcProxy{nodes: nodes, client: httptransport.NewClient(transport)}, nil
}

func (p *rpcProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	if err != nil {
		http.Error(writer, fmt.Sprintf("read a request of up to %d bytes: %v", maxRequestBytes, err), http.StatusBadRequest)
		return
	}
	offset, err := strconv.ParseUint(cmp.Or(request.Header.Get(nodeOffsetHeader), "0"), 10, 31)
	if err != nil {
		http.Error(writer, nodeOffsetHeader+" is not an integer from 0 to 2^31-1", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	whole := nodeRequest{body: body, route: routeAnyNode, forwardedFor: listForwarders(request), nodeOffset: int(offset) % len(p.nodes)}
	whole.isForOneNode = request.Header.Get(nodeOffsetHeader) != ""
	whole.calls, whole.isBatch = decodeCalls(body)
	whole.isForWallet = slices.ContainsFunc(whole.calls, decidesOutcome)
	// A healthy node holds a synchronous send too, so its silence shows nothing that would justify the slot of an abandoned one.
	if clientCtx, isLimited := ctx.Value(clientContextKey{}).(context.Context); isLimited && slices.ContainsFunc(whole.calls, isSynchronousSend) {
		defer context.AfterFunc(clientCtx, cancel)()
	}
	writer.Header().Set("Content-Type", "application/json")
	if segments := splitByRoute(whole, len(p.nodes)); len(segments) > 1 {
		err = p.forwardSegments(ctx, writer, segments)
	} else if reply, forwardErr := p.forwardRequest(ctx, segments[0]); forwardErr != nil {
		http.Error(writer, forwardErr.Error(), http.StatusBadGateway)
	} else {
		_, err = io.Copy(writer, reply)
	}
	if err != nil {
		panic(http.ErrAbortHandler) // The client must not take a part of the reply for all of it.
	}
}

// listForwarders returns the end of the X-Forwarded-For of request, extended by its sender. A node reads it from the right, and stops
// at the first address that it does not trust, so it never uses an entry that the user has forged.
func listForwarders(request *http.Request) string {
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	forwarders := strings.Join(slices.Concat(request.Header.Values(forwardedForHeader), []string{host}), ", ")
	if len(forwarders) > maxForwardedForBytes {
		_, forwarders, _ = strings.Cut(forwarders[len(forwarders)-maxForwardedForBytes:], ",")
	}
	return strings.TrimSpace(forwarders)
}

// forwardSegments runs the segments of a batch in order, and writes their replies as one array.
// The calls of a segment that gets no reply have an error each, so that a failed node affects no other segment.
func (p *rpcProxy) forwardSegments(ctx context.Context, writer io.Writer, segments []nodeRequest) error {
	elements := arrayWriter{writer: writer}
	errorByRoute := map[int]error{} // A request waits for a failed node only once.
	for _, segment := range segments {
		var reply io.Reader
		if errorByRoute[segment.route] == nil {
			reply, errorByRoute[segment.route] = p.forwardRequest(ctx, segment)
		}
		if err := errorByRoute[segment.route]; err != nil {
			reply = segment.encodeReply(segment.buildErrorResponses(pinapi.CodeSyncing, err))
		}
		if err := elements.appendReply(reply); err != nil {
			return err
		}
	}
	return elements.closeArray()
}
