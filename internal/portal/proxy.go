package portal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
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
	"time"

	"github.com/pinchain/pinchain/client"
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
	// hedgeDelay is the silence after which a request goes to the next node too. It exceeds the 2 s for which a node holds a request
	// for a receipt, and two of them end before viem's timeout of 10 s.
	hedgeDelay = 3 * time.Second
	// attemptTimeout bounds the wait for one node.
	attemptTimeout = 10 * time.Second
	// nodeOffsetHeader makes a request start that many nodes after the current one. With it the page asks every node for a
	// receipt, which one dishonest node could withhold.
	nodeOffsetHeader   = "Pinchain-Node-Offset"
	forwardedForHeader = "X-Forwarded-For"
)

// rpcProxy forwards JSON-RPC to one node for as long as that answers, and then to the next. Repeating a send is safe,
// because a transaction executes at most once. A poll of a filter is never repeated, because only its reply has those changes.
type rpcProxy struct {
	urls         []string
	client       *http.Client
	currentIndex atomic.Int64
}

func newRPCProxy(urls []string) (*rpcProxy, error) {
	if len(urls) == 0 {
		return nil, errors.New("the portal needs at least one --rpc URL")
	}
	for _, text := range urls {
		if parsed, err := url.Parse(text); err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("--rpc is %q, expected an http or https URL", text)
		}
	}
	transport := httptransport.New()
	transport.Proxy, transport.MaxIdleConnsPerHost, transport.IdleConnTimeout = nil, maxActiveRequests, readTimeout
	return &rpcProxy{urls: urls, client: httptransport.NewClient(transport)}, nil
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
	reply, err := p.forwardRequest(ctx, nodeRequest{body, listForwarders(request)}, int(offset)%len(p.urls))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	if _, err := io.Copy(writer, reply); err != nil {
		panic(http.ErrAbortHandler) // The client must not take a part of the reply for all of it.
	}
}

// nodeRequest is what the portal sends to each node that it asks.
type nodeRequest struct {
	body []byte
	// forwardedFor lets a node that trusts the portal give each user its own share.
	forwardedFor string
}

// listForwarders returns the X-Forwarded-For of request, extended by its sender. A node reads it from the right, and stops
// at the first address that it does not trust, so it never uses an entry that the user has forged.
func listForwarders(request *http.Request) string {
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	return strings.Join(slices.Concat(request.Header.Values(forwardedForHeader), []string{host}), ", ")
}

// attempt is the result of a request at one node.
type attempt struct {
	nodeIndex int
	// reply is nil if the node gave none. It is readable until the request's context ends.
	reply io.Reader
	// replyErrors has the error objects in reply.
	replyErrors []error
}

// forwardRequest asks the next node when the previous one has failed or is silent for hedgeDelay, and returns the first answer.
// It returns a node's error reply only if no node answers. No error contains a URL, which may hold a credential.
func (p *rpcProxy) forwardRequest(ctx context.Context, request nodeRequest, nodeOffset int) (io.Reader, error) {
	currentIndex := int(p.currentIndex.Load())
	keepsCurrent := nodeOffset != 0
	if bytes.Contains(request.body, []byte(`"eth_getFilterChanges"`)) {
		if ended := p.askNode(ctx, currentIndex, request); ended.reply != nil {
			return ended.reply, nil
		}
		if ctx.Err() == nil { // A revoked slot is no failure of the node.
			p.currentIndex.CompareAndSwap(int64(currentIndex), int64((currentIndex+1)%len(p.urls)))
		}
		return nil, errors.New("the node with the filter does not answer, so the changes of this poll may be lost")
	}
	attempts := make(chan attempt, len(p.urls))
	var unavailableReply, prunedReply io.Reader
	for startedCount, endedCount := 0, 0; endedCount < len(p.urls); {
		var hedge <-chan time.Time
		if startedCount < len(p.urls) {
			nodeIndex := (currentIndex + nodeOffset + startedCount) % len(p.urls)
			go func() { attempts <- p.askNode(ctx, nodeIndex, request) }()
			startedCount++
			hedge = time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case ended := <-attempts:
			endedCount++
			if ended.reply == nil || slices.ContainsFunc(ended.replyErrors, isNodeUnavailable) {
				unavailableReply = cmp.Or(ended.reply, unavailableReply)
				continue
			}
			if !keepsCurrent {
				p.currentIndex.CompareAndSwap(int64(currentIndex), int64(ended.nodeIndex))
				keepsCurrent = true
			}
			if !slices.ContainsFunc(ended.replyErrors, client.IsPruned) {
				return ended.reply, nil
			}
			prunedReply = ended.reply
		}
	}
	if reply := cmp.Or(prunedReply, unavailableReply); reply != nil {
		return reply, nil
	}
	return nil, errors.New("no node of the portal answers")
}

func (p *rpcProxy) askNode(ctx context.Context, nodeIndex int, forwarded nodeRequest) attempt {
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(attemptTimeout, cancel).Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.urls[nodeIndex], bytes.NewReader(forwarded.body))
	if err != nil {
		return attempt{}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(forwardedForHeader, forwarded.forwardedFor)
	response, err := p.client.Do(request)
	if err != nil {
		return attempt{}
	}
	context.AfterFunc(ctx, func() { _ = response.Body.Close() })
	prefix, err := io.ReadAll(io.LimitReader(response.Body, maxBufferedReplyBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return attempt{}
	}
	return attempt{nodeIndex, io.MultiReader(bytes.NewReader(prefix), response.Body), decodeReplyErrors(prefix)}
}

// replyError is the error object of a reply, in the form that package client classifies.
type replyError struct{ Code int }

func (e replyError) Error() string  { return fmt.Sprintf("code %d", e.Code) }
func (e replyError) ErrorCode() int { return e.Code }

// decodeReplyErrors returns the errors in reply, which may be a batch.
func decodeReplyErrors(reply []byte) (replyErrors []error) {
	type message struct{ Error *replyError }
	messages := make([]message, 1)
	if json.Unmarshal(reply, &messages[0]) != nil && json.Unmarshal(reply, &messages) != nil {
		return nil
	}
	for _, decoded := range messages {
		if decoded.Error != nil {
			replyErrors = append(replyErrors, *decoded.Error)
		}
	}
	return replyErrors
}

// isNodeUnavailable reports whether the cause of err is the state of one node, and not the request or the network's load.
func isNodeUnavailable(err error) bool {
	return client.IsSyncing(err) || errors.Is(err, replyError{pinapi.CodeInternal})
}
