package portal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/httptransport"
)

const (
	// maxRequestBytes holds the largest transaction in hex.
	maxRequestBytes = 512 << 10
	maxReplyBytes   = 4 << 20
	// maxActiveRequests bounds the memory of the buffered requests and replies.
	maxActiveRequests = 256
	// hedgeDelay is the silence after which a request goes to the next node too. It exceeds the 2 s for which a node holds a request
	// for a receipt, and two of them end before viem's timeout of 10 s.
	hedgeDelay = 3 * time.Second
	// attemptTimeout bounds the wait for one node.
	attemptTimeout = 10 * time.Second
	// nodeOffsetHeader makes a request start that many nodes after the current one. With it the page asks every node for a
	// receipt, which one dishonest node could withhold.
	nodeOffsetHeader = "Pinchain-Node-Offset"
)

var errReplyTooLarge = fmt.Errorf("the reply exceeds the portal's limit of %d bytes", maxReplyBytes)

// rpcProxy forwards JSON-RPC to one node for as long as that answers, and then to the next. Repeating a request is safe,
// because a transaction executes at most once.
type rpcProxy struct {
	urls         []string
	client       *http.Client
	slots        *semaphore.Weighted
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
	httpClient := httptransport.NewClient(transport)
	httpClient.Timeout = attemptTimeout
	return &rpcProxy{urls: urls, client: httpClient, slots: semaphore.NewWeighted(maxActiveRequests)}, nil
}

func (p *rpcProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := p.slots.Acquire(request.Context(), 1); err != nil {
		http.Error(writer, "the portal is overloaded", http.StatusServiceUnavailable)
		return
	}
	defer p.slots.Release(1)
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
	reply, err := p.forwardRequest(request.Context(), body, int(offset)%len(p.urls))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(reply)
}

// attempt is the result of a request at one node.
type attempt struct {
	nodeIndex int
	reply     []byte
	err       error
}

// forwardRequest asks the next node when the previous one has failed or is silent for hedgeDelay, and returns the first answer.
// It continues after the client has left, because otherwise clients with short timeouts would keep the portal at a silent node.
// It returns a node's error reply only if no node answers. No error contains a URL, which may hold a credential.
func (p *rpcProxy) forwardRequest(ctx context.Context, body []byte, nodeOffset int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	currentIndex := int(p.currentIndex.Load())
	attempts := make(chan attempt, len(p.urls))
	var unavailableReply, prunedReply []byte
	keepsCurrent := nodeOffset != 0
	for startedCount, endedCount := 0, 0; endedCount < len(p.urls); {
		var hedge <-chan time.Time
		if startedCount < len(p.urls) {
			nodeIndex := (currentIndex + nodeOffset + startedCount) % len(p.urls)
			go func() {
				reply, err := p.postRequest(ctx, p.urls[nodeIndex], body)
				attempts <- attempt{nodeIndex, reply, err}
			}()
			startedCount++
			hedge = time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case ended := <-attempts:
			endedCount++
			replyErrors := decodeReplyErrors(ended.reply)
			switch {
			case errors.Is(ended.err, errReplyTooLarge):
				return nil, ended.err
			case ended.err != nil:
			case slices.ContainsFunc(replyErrors, isNodeUnavailable):
				unavailableReply = ended.reply
			default:
				if !keepsCurrent {
					p.currentIndex.CompareAndSwap(int64(currentIndex), int64(ended.nodeIndex))
					keepsCurrent = true
				}
				if !slices.ContainsFunc(replyErrors, client.IsPruned) {
					return ended.reply, nil
				}
				prunedReply = ended.reply
			}
		}
	}
	switch {
	case prunedReply != nil:
		return prunedReply, nil
	case unavailableReply != nil:
		return unavailableReply, nil
	default:
		return nil, errors.New("no node of the portal answers")
	}
}

func (p *rpcProxy) postRequest(ctx context.Context, nodeURL string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, nodeURL, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes+1))
	if len(reply) > maxReplyBytes {
		return nil, errReplyTooLarge
	}
	return reply, err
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
