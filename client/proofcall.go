package client

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

// proofTransport carries the JSON-RPC calls that return a receipt proof. A block's proofs arrive at
// once, and go-ethereum's client takes longer to scan their JSON than a Verifier takes to check them.
type proofTransport interface {
	// exchangeMessages returns the reply to request, in a buffer from replyBuffers.
	exchangeMessages(ctx context.Context, requestID uint64, request []byte) (*bytes.Buffer, error)
	close()
}

var replyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// callForProof is callMethod for a method with one hex parameter and a base64 result.
func (c *Client) callForProof(ctx context.Context, method string, parameter []byte) ([]byte, error) {
	if c.proofs == nil {
		return callMethod[[]byte](ctx, c, method, hexutil.Bytes(parameter))
	}
	const envelopeBytes = 128
	requestID := c.lastRequestID.Add(1)
	request := fmt.Appendf(make([]byte, 0, envelopeBytes+2*len(parameter)), `{"jsonrpc":"2.0","id":%d,"method":"%s","params":["0x`, requestID, method)
	reply, err := c.proofs.exchangeMessages(ctx, requestID, append(hex.AppendEncode(request, parameter), `"]}`...))
	if err != nil {
		return nil, classifyCallError(method, err)
	}
	proof, err := decodeProofReply(reply.Bytes())
	reply.Reset()
	replyBuffers.Put(reply)
	if err != nil {
		return nil, classifyCallError(method, err)
	}
	if proof == nil {
		return nil, ethereum.NotFound
	}
	return proof, nil
}

// splitCompactReply recognizes, without scanning its result, a reply as a node formats it. Any
// other valid form, such as a proxy's, takes the path through encoding/json.
func splitCompactReply(reply []byte) (requestID uint64, result []byte, isCompact bool) {
	rest, hasPrefix := bytes.CutPrefix(bytes.TrimSuffix(reply, []byte("\n")), []byte(`{"jsonrpc":"2.0","id":`))
	digits, rest, hasResult := bytes.Cut(rest, []byte(`,"result":"`))
	result, hasSuffix := bytes.CutSuffix(rest, []byte(`"}`))
	if !hasPrefix || !hasResult || !hasSuffix {
		return 0, nil, false
	}
	requestID, err := strconv.ParseUint(string(digits), 10, 64)
	return requestID, result, err == nil
}

func decodeReplyID(reply []byte) (uint64, error) {
	if requestID, _, isCompact := splitCompactReply(reply); isCompact {
		return requestID, nil
	}
	var members struct{ ID uint64 }
	err := json.Unmarshal(reply, &members)
	return members.ID, err
}

// decodeProofReply returns nil for a null result. It retains no part of reply.
func decodeProofReply(reply []byte) ([]byte, error) {
	if _, result, isCompact := splitCompactReply(reply); isCompact {
		if proof, err := base64.StdEncoding.AppendDecode([]byte{}, result); err == nil {
			return proof, nil
		}
	}
	if err := checkReply(reply); err != nil {
		return nil, err
	}
	var members struct {
		Result json.RawMessage
		Error  *nodeError
	}
	switch err := json.Unmarshal(reply, &members); {
	case err != nil:
		return nil, err
	case members.Error != nil:
		return nil, members.Error
	case members.Result == nil:
		return nil, rpc.ErrNoResult
	}
	var proof []byte
	err := json.Unmarshal(members.Result, &proof)
	return proof, err
}

// nodeError is a JSON-RPC error object. It implements go-ethereum's rpc.Error and rpc.DataError.
type nodeError struct {
	Code    int
	Message string
	Data    any
}

func (e *nodeError) Error() string  { return e.Message }
func (e *nodeError) ErrorCode() int { return e.Code }
func (e *nodeError) ErrorData() any { return e.Data }

// httpTransport implements proofTransport with one POST for each call.
type httpTransport struct {
	url    string
	client *http.Client
}

func (t httpTransport) exchangeMessages(ctx context.Context, _ uint64, body []byte) (*bytes.Buffer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := t.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply := replyBuffers.Get().(*bytes.Buffer)
	_, err = reply.ReadFrom(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, rpc.HTTPError{StatusCode: response.StatusCode, Status: response.Status, Body: reply.Bytes()}
	}
	return reply, err
}

// close does nothing, because the connections belong to the Client's http.Transport.
func (httpTransport) close() {}
