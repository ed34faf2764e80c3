package portal

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/client/pinapi"
)

const (
	// maxRequestBytes holds the largest transaction in hex.
	maxRequestBytes = 512 << 10
	maxReplyBytes   = 4 << 20
	// maxActiveRequests bounds the memory of the buffered requests and replies.
	maxActiveRequests = 256
	// attemptTimeout is the time after which a request moves to the next node.
	attemptTimeout = 10 * time.Second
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
	client := &http.Client{
		Timeout: attemptTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: maxActiveRequests, IdleConnTimeout: readTimeout},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &rpcProxy{urls: urls, client: client, slots: semaphore.NewWeighted(maxActiveRequests)}, nil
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
	reply, err := p.forwardRequest(request.Context(), body)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(reply)
}

// forwardRequest returns the reply of a syncing node only if no other node answers. No error contains a URL, which may hold a credential.
func (p *rpcProxy) forwardRequest(ctx context.Context, body []byte) (syncingReply []byte, _ error) {
	firstIndex := int(p.currentIndex.Load())
	for offset := range p.urls {
		index := (firstIndex + offset) % len(p.urls)
		switch reply, err := p.postRequest(ctx, p.urls[index], body); {
		case errors.Is(err, errReplyTooLarge):
			return nil, err
		case err != nil:
		case isSyncingReply(reply):
			syncingReply = reply
		default:
			p.currentIndex.CompareAndSwap(int64(firstIndex), int64(index))
			return reply, nil
		}
	}
	if syncingReply == nil {
		return nil, errors.New("no node of the portal answers")
	}
	return syncingReply, nil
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

// isSyncingReply reports whether reply, or a member of that batch, has the error of a node that is syncing.
func isSyncingReply(reply []byte) bool {
	type message struct{ Error struct{ Code int } }
	messages := make([]message, 1)
	if json.Unmarshal(reply, &messages[0]) != nil && json.Unmarshal(reply, &messages) != nil {
		return false
	}
	return slices.ContainsFunc(messages, func(m message) bool { return m.Error.Code == pinapi.CodeSyncing })
}
