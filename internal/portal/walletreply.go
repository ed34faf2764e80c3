package portal

import (
	"errors"
	"slices"

	"github.com/pinchain/pinchain/client/pinapi"
)

// Clients differ in how they match ids and decode keys. So if a request has a wallet's send or query of a nonce, the portal
// forwards no byte of the reply that it has not decoded: a node could otherwise show the wallet other values than the portal.

// decidesOutcome reports whether a false response to call can make the page misjudge a wallet's transaction.
func decidesOutcome(call rpcCall) bool {
	return call.ID != nil && (call.Method == "eth_sendRawTransaction" || isNonceQuery(call))
}

// isWalletError reports whether err has a positive code that no honest node uses. With some of those, such as 4001 and 5000,
// a wallet says that it has sent nothing.
func isWalletError(err error) bool {
	reply, isReply := errors.AsType[*replyError](err)
	return isReply && reply.Code > 0 && !slices.Contains([]int{pinapi.CodeReverted, pinapi.CodeReceiptTimeout, pinapi.CodeNotReady, pinapi.CodeHistoryPruned}, reply.Code)
}

// rebuildReply returns an attempt with exactly one response for each call of request that has an id, or else a failed one.
func rebuildReply(request nodeRequest, received []rpcResponse, isTruncated bool) attempt {
	if isTruncated { // The user may have requested that much.
		return attempt{err: errors.New("the reply is too long to decode"), isUserError: true}
	}
	responses := request.buildErrorResponses(pinapi.CodeInternal, errNoAnswer)
	rebuilt := attempt{responses: responses, responseByCall: request.matchResponses(responses)}
	for index, response := range request.matchResponses(received) {
		if response == nil && len(received) == 1 && received[0].Error != nil { // The node has refused the whole batch.
			response = &received[0]
		}
		switch target := rebuilt.responseByCall[index]; {
		case request.calls[index].ID == nil:
		case response == nil || (response.Error == nil && response.Result == nil):
			return attempt{err: errors.New("the reply lacks the response to a call"), isUserError: true} // Its id may be invalid.
		case response.Error != nil:
			target.Error = response.Error
		default:
			target.Result, target.Error = response.Result, nil
		}
	}
	if rebuilt.hasError(isWalletError) {
		return attempt{err: errors.New("the reply has an error code of a wallet")}
	}
	rebuilt.reply = request.encodeReply(responses)
	return rebuilt
}
