package portal

import (
	"encoding/json"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client/pinapi"
)

// Repeating a send is safe, because a transaction executes at most once. But a node that lacks the transaction validates it as
// new, and can refuse what another node has accepted. So an error is a refusal only if no attempt may have been accepted.

// pendingSend is a call that submits a transaction and expects a response.
type pendingSend struct {
	callIndex int
	hash      common.Hash
}

func isSynchronousSend(call rpcCall) bool {
	return call.Method == "eth_sendRawTransactionSync" || call.Method == "pin_sendRawTransactionWithProof"
}

func listSends(calls []rpcCall) (sends []pendingSend) {
	for index, call := range calls {
		var raw hexutil.Bytes
		if (call.Method == "eth_sendRawTransaction" || isSynchronousSend(call)) && call.ID != nil && json.Unmarshal(call.Parameters[0], &raw) == nil {
			sends = append(sends, pendingSend{index, crypto.Keccak256Hash(raw)})
		}
	}
	return sends
}

// getResponse returns nil while the attempt runs, and if it has no decodable response to s.
func (s pendingSend) getResponse(a *attempt) *rpcResponse {
	if a.responseByCall == nil {
		return nil
	}
	return a.responseByCall[s.callIndex]
}

// isAcceptedIn reports whether the response in a is a result, or an error that says that its node has accepted the transaction.
func (s pendingSend) isAcceptedIn(a *attempt) bool {
	response := s.getResponse(a)
	if response == nil {
		return false
	}
	var hash common.Hash
	return response.Error == nil || response.Error.Code == pinapi.CodeReceiptTimeout || json.Unmarshal(response.Error.Data, &hash) == nil && hash == s.hash
}

func (s pendingSend) mayBeAcceptedIn(a *attempt) bool {
	return !a.isUndelivered && (s.getResponse(a) == nil || s.isAcceptedIn(a))
}

// listDoubtfulSends returns the sends that chosen does not show as accepted, although another of attempts may have been.
// chosen is nil if no node has replied.
func listDoubtfulSends(sends []pendingSend, chosen *attempt, attempts []*attempt) []pendingSend {
	return slices.DeleteFunc(slices.Clone(sends), func(send pendingSend) bool {
		return chosen != nil && send.isAcceptedIn(chosen) ||
			!slices.ContainsFunc(attempts, func(other *attempt) bool { return other != chosen && send.mayBeAcceptedIn(other) })
	})
}

// replaceDoubtfulResponses returns the reply of chosen, in which each doubtful send has the response of a node that accepted it,
// or else an unknown outcome. The other calls have an error if chosen is nil or its reply is too long to decode.
func replaceDoubtfulResponses(request nodeRequest, doubtful []pendingSend, chosen *attempt, attempts []*attempt) io.Reader {
	responses := request.buildErrorResponses(pinapi.CodeSyncing, errNoAnswer)
	responseByCall := request.matchResponses(responses)
	for index, response := range responseByCall {
		if response != nil && chosen != nil && chosen.responseByCall[index] != nil {
			*response = *chosen.responseByCall[index]
		}
	}
	for _, send := range doubtful {
		response := responseByCall[send.callIndex]
		if index := slices.IndexFunc(attempts, send.isAcceptedIn); index >= 0 {
			*response = *send.getResponse(attempts[index])
			continue
		}
		response.Result, response.Error = nil, &replyError{
			Code: pinapi.CodeReceiptTimeout, Data: encodeJSON(send.hash),
			Message: "outcome unknown: a node that may have accepted the transaction has not replied",
		}
	}
	return request.encodeReply(responses)
}
