package portal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
)

const (
	// hedgeDelay is the silence after which a request goes to the next node too. It exceeds the 2 s for which a node holds a request
	// for a receipt, and two of them end before viem's timeout of 10 s.
	hedgeDelay = 3 * time.Second
	// attemptTimeout bounds the wait for one node, unless the request has a synchronous send. Then only requestTimeout does.
	attemptTimeout = 10 * time.Second
)

var errNoAnswer = errors.New("no node of the portal answers")

// upstreamNode is one --rpc URL. It is safe for concurrent use.
type upstreamNode struct {
	url string
	// replyCount counts the replies to all users.
	replyCount atomic.Int64
	// outageStart is the time of the first failure since the latest answer, or nil. A reply that the node is unavailable is a failure.
	outageStart atomic.Pointer[time.Time]
	// isProbed is set while a filter's request waits for the node during an outage.
	isProbed atomic.Bool
}

func (n *upstreamNode) hasLostFilters() bool {
	start := n.outageStart.Load()
	return start != nil && time.Since(*start) > maxFilterOutage
}

// attempt is a request at one node. It has only nodeIndex while it runs.
type attempt struct {
	nodeIndex int
	// reply is readable until the request's context ends. It is nil if err is set. err may contain a URL with a credential.
	reply io.Reader
	err   error
	// responses is empty for a reply above maxBufferedReplyBytes. responseByCall points into it.
	responses      []rpcResponse
	responseByCall []*rpcResponse
	// isUndelivered is set if the node has certainly run no call.
	isUndelivered bool
	// isUserError is set if err concerns only this request or its user.
	isUserError bool
}

func (a *attempt) hasError(isMatch func(error) bool) bool {
	return slices.ContainsFunc(a.responses, func(response rpcResponse) bool { return response.Error != nil && isMatch(response.Error) })
}

// isUnavailable reports whether the cause of an error in the reply is the state of one node, and not the request or the network's load.
func (a *attempt) isUnavailable() bool {
	return a.hasError(func(err error) bool {
		reply, isReply := errors.AsType[*replyError](err)
		return client.IsSyncing(err) || isReply && reply.Code == pinapi.CodeInternal
	})
}

func (a *attempt) hasOnlyErrors() bool {
	return len(a.responses) > 0 && !slices.ContainsFunc(a.responses, func(response rpcResponse) bool { return response.Error == nil })
}

func (a *attempt) hasReply() bool    { return a.reply != nil }
func (a *attempt) isAvailable() bool { return a.hasReply() && !a.isUnavailable() }
func (a *attempt) isAnswer() bool    { return a.isAvailable() && !a.hasError(client.IsPruned) }

// forwardRequest returns the reply to request. No error contains a URL, which may hold a credential.
func (p *rpcProxy) forwardRequest(ctx context.Context, request nodeRequest) (io.Reader, error) {
	currentIndex := int(p.currentIndex.Load())
	initialReplyCount := p.nodes[currentIndex].replyCount.Load()
	firstIndex, nodeCount := (currentIndex+request.nodeOffset)%len(p.nodes), len(p.nodes)
	isPinned := request.route >= 0 || slices.ContainsFunc(request.calls, isFilterPoll)
	if request.route >= 0 {
		firstIndex, nodeCount = request.route, 1
	} else if isPinned { // The id is not from the portal.
		firstIndex, nodeCount = currentIndex, 1
	}
	sends := listSends(request.calls)
	chosen, attempts := p.runAttempts(ctx, request, sends, firstIndex, nodeCount)
	doubtful := listDoubtfulSends(sends, chosen, attempts)

	// All users leave the current node if it says that it is unavailable, or if it has replied to none of them meanwhile.
	first := attempts[0]
	hasFailed := first.isUnavailable() || !first.hasReply() && !first.isUserError && p.nodes[currentIndex].replyCount.Load() == initialReplyCount
	if firstIndex == currentIndex && hasFailed {
		if chosen != nil && chosen.isAvailable() {
			p.currentIndex.CompareAndSwap(int64(currentIndex), int64(chosen.nodeIndex))
		} else if isPinned && chosen == nil && ctx.Err() == nil { // A revoked slot is no failure of the node.
			p.currentIndex.CompareAndSwap(int64(currentIndex), int64((currentIndex+1)%len(p.nodes)))
		}
	}

	if chosen != nil && !request.isForOneNode {
		p.confirmNonces(ctx, request, chosen)
	}
	switch {
	case len(doubtful) > 0:
		return replaceDoubtfulResponses(request, doubtful, chosen, attempts), nil
	case chosen == nil && isPinned, request.route >= 0 && chosen.hasOnlyErrors() && p.nodes[firstIndex].hasLostFilters():
		return p.explainFilterFailure(request, first)
	case chosen == nil:
		return nil, errNoAnswer
	case request.route == routeNewFilter:
		return markFilterIDs(request, chosen), nil
	default:
		return chosen.reply, nil
	}
}

// runAttempts asks up to nodeCount nodes from firstIndex, the next when the previous one has failed or is silent for hedgeDelay.
// It chooses the first answer without a doubtful send. Without one, it waits for all attempts, and chooses the best reply, or nil.
func (p *rpcProxy) runAttempts(ctx context.Context, request nodeRequest, sends []pendingSend, firstIndex, nodeCount int) (chosen *attempt, attempts []*attempt) {
	results := make(chan attempt, nodeCount)
	for endedCount := 0; ; {
		var hedge <-chan time.Time
		if len(attempts) < nodeCount && !slices.ContainsFunc(attempts, (*attempt).isAnswer) {
			nodeIndex := (firstIndex + len(attempts)) % len(p.nodes)
			go func() { results <- p.askNode(ctx, nodeIndex, request) }()
			attempts = append(attempts, &attempt{nodeIndex: nodeIndex})
			hedge = time.After(hedgeDelay)
		}
		if endedCount == len(attempts) {
			break
		}
		select {
		case <-hedge:
		case ended := <-results:
			endedCount++
			*attempts[(ended.nodeIndex-firstIndex+len(p.nodes))%len(p.nodes)] = ended
			for _, candidate := range attempts {
				if candidate.isAnswer() && len(listDoubtfulSends(sends, candidate, attempts)) == 0 {
					return candidate, attempts
				}
			}
		}
	}
	for _, isUsable := range []func(*attempt) bool{(*attempt).isAnswer, (*attempt).isAvailable, (*attempt).hasReply} {
		if index := slices.IndexFunc(attempts, isUsable); index >= 0 {
			return attempts[index], attempts
		}
	}
	return nil, attempts
}

func (p *rpcProxy) askNode(ctx context.Context, nodeIndex int, request nodeRequest) attempt {
	node := p.nodes[nodeIndex]
	// The requests of filters cannot leave a hung node, and would otherwise hold all slots of the portal.
	if request.route >= 0 && node.outageStart.Load() != nil {
		if node.isProbed.Swap(true) {
			return attempt{nodeIndex: nodeIndex, err: errNoAnswer, isUndelivered: true, isUserError: true}
		}
		defer node.isProbed.Store(false)
	}
	ended := p.postRequest(ctx, node, request)
	ended.nodeIndex = nodeIndex
	if ended.hasReply() {
		node.replyCount.Add(1)
	}
	if ended.isAvailable() {
		node.outageStart.Store(nil)
	} else if !ended.isUserError && ctx.Err() == nil {
		node.outageStart.CompareAndSwap(nil, new(time.Now()))
	}
	return ended
}

func (p *rpcProxy) postRequest(ctx context.Context, node *upstreamNode, forwarded nodeRequest) attempt {
	timeout := attemptTimeout
	if forwarded.route >= 0 && node.hasLostFilters() { // The client must learn that before its own timeout.
		timeout = hedgeDelay
	}
	if slices.ContainsFunc(forwarded.calls, isSynchronousSend) {
		timeout = requestTimeout
	}
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(timeout, cancel).Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, node.url, bytes.NewReader(forwarded.body))
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return attempt{err: err, isUndelivered: true, isUserError: true}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(forwardedForHeader, forwarded.forwardedFor)
	response, err := p.client.Do(request)
	if err != nil {
		operation, isOperation := errors.AsType[*net.OpError](err)
		return attempt{err: err, isUndelivered: isOperation && operation.Op == "dial"}
	}
	context.AfterFunc(ctx, func() { _ = response.Body.Close() })
	prefix, err := io.ReadAll(io.LimitReader(response.Body, maxBufferedReplyBytes))
	if response.StatusCode != http.StatusOK {
		return classifyHTTPError(response)
	}
	if err != nil {
		return attempt{err: err}
	}
	responses := decodeResponses(prefix)
	if forwarded.isForWallet {
		return rebuildReply(forwarded, responses, len(prefix) == maxBufferedReplyBytes)
	}
	return attempt{reply: io.MultiReader(bytes.NewReader(prefix), response.Body), responses: responses, responseByCall: forwarded.matchResponses(responses)}
}

// classifyHTTPError blames the user for a 4xx, and for a 503 in plain text, with which a node refuses a user above its share.
// Any 5xx may come from a reverse proxy that has delivered the request.
func classifyHTTPError(response *http.Response) attempt {
	isClientError := response.StatusCode >= http.StatusBadRequest && response.StatusCode < http.StatusInternalServerError
	isAboveShare := response.StatusCode == http.StatusServiceUnavailable && strings.HasPrefix(response.Header.Get("Content-Type"), "text/plain")
	return attempt{err: fmt.Errorf("HTTP status %d", response.StatusCode), isUndelivered: isClientError, isUserError: isClientError || isAboveShare}
}
