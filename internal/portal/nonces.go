package portal

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// A transaction with too high a nonce outlasts its cancellation, and executes after a later transaction of its account.
// So the portal returns a node's nonce only once another node has reached it.

// nonceRetryInterval separates two requests to a node with a lower nonce, which may only lack a pending transaction.
const nonceRetryInterval = 250 * time.Millisecond

func isNonceQuery(call rpcCall) bool {
	return call.Method == "eth_getTransactionCount" || call.Method == "eth_fillTransaction"
}

// decodeNonce takes the response to a nonce query, or nil. Maps match the keys exactly, as a wallet does.
func decodeNonce(response *rpcResponse) (nonce hexutil.Uint64, isValid bool) {
	if response == nil || response.Error != nil {
		return 0, false
	}
	var filled, transaction map[string]json.RawMessage
	text := response.Result
	if json.Unmarshal(text, &filled) == nil && json.Unmarshal(filled["tx"], &transaction) == nil {
		text = transaction["nonce"]
	}
	return nonce, json.Unmarshal(text, &nonce) == nil
}

// nonceCheck compares one response of the chosen node with those of the others.
type nonceCheck struct {
	response *rpcResponse
	// highest is the response of another node with the highest nonce, or nil.
	highest *rpcResponse
}

func (c nonceCheck) isConfirmed() bool {
	nonce, isValid := decodeNonce(c.response)
	otherNonce, hasOther := decodeNonce(c.highest)
	return isValid && hasOther && nonce <= otherNonce
}

// confirmNonces asks the other nodes for up to hedgeDelay. It replaces each nonce of chosen that they all answer with a lower one.
func (p *rpcProxy) confirmNonces(ctx context.Context, request nodeRequest, chosen *attempt) {
	var checks []nonceCheck
	var texts []json.RawMessage
	query := nodeRequest{isBatch: true, route: routeAnyNode, forwardedFor: request.forwardedFor}
	for index, call := range request.calls {
		if response := chosen.responseByCall[index]; isNonceQuery(call) && response != nil && response.Error == nil {
			checks, texts, query.calls = append(checks, nonceCheck{response: response}), append(texts, call.text), append(query.calls, call)
		}
	}
	if len(checks) == 0 {
		return
	}
	query.body = encodeJSON(texts)
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
	defer cancel()
	isUnconfirmed := func(check nonceCheck) bool { return !check.isConfirmed() }
	for answer := range p.pollOtherNodes(ctx, query, chosen.nodeIndex) {
		for index, response := range answer.responseByCall {
			nonce, isValid := decodeNonce(response)
			if highestNonce, hasOther := decodeNonce(checks[index].highest); isValid && (!hasOther || nonce > highestNonce) {
				checks[index].highest = response
			}
		}
		if !slices.ContainsFunc(checks, isUnconfirmed) {
			return
		}
	}
	for _, check := range checks {
		if check.highest != nil && !check.isConfirmed() {
			check.response.Result = check.highest.Result
			chosen.reply = request.encodeReply(chosen.responses)
		}
	}
}

// pollOtherNodes repeats query at each node but the one at excludedIndex, until that node fails or ctx ends. It then closes the channel.
func (p *rpcProxy) pollOtherNodes(ctx context.Context, query nodeRequest, excludedIndex int) <-chan attempt {
	answers := make(chan attempt)
	var polls sync.WaitGroup
	for index, node := range p.nodes {
		if index == excludedIndex {
			continue
		}
		polls.Go(func() {
			for answer := p.postRequest(ctx, node, query); answer.hasReply() && !answer.hasOnlyErrors(); answer = p.postRequest(ctx, node, query) {
				select {
				case answers <- answer:
				case <-ctx.Done():
				}
				concurrency.Sleep(ctx, nonceRetryInterval)
			}
		})
	}
	go func() {
		polls.Wait()
		close(answers)
	}()
	return answers
}
