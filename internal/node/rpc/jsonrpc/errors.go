package jsonrpc

import (
	"encoding/json"
	"errors"
	"fmt"

	ethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
)

// CodeMethodNotFound is the JSON-RPC 2.0 error code for an unknown method.
const CodeMethodNotFound = -32601

// Other error codes of JSON-RPC 2.0 and of go-ethereum.
const (
	codeParseError       = -32700
	codeInvalidRequest   = -32600
	codeDefault          = -32000
	codeResponseTooLarge = -32003
)

// ErrOutOfMemory refuses a message, and is the cause of the context of one whose lease was revoked.
var ErrOutOfMemory error = newError(pinapi.CodeOverloaded, "node is overloaded: the RPC memory budget is exhausted")

var (
	errOutOfCPUTime     = newError(pinapi.CodeOverloaded, "node is overloaded: the request waited %v for CPU time", fairshare.QueueTimeout)
	errRequestTooLarge  = newError(codeInvalidRequest, "request too large: the limit is %d bytes", MaxRequestBytes)
	errResponseTooLarge = newError(codeResponseTooLarge, "response too large: the limit of a batch is %d bytes", maxBatchReplyBytes)
)

type errorObject struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	Data    any    `json:"data,omitempty"`
}

func newError(code int, format string, args ...any) *errorObject {
	return &errorObject{Code: code, Message: fmt.Sprintf("%.*s", maxEchoedBytes, fmt.Sprintf(format, args...))}
}

func (e *errorObject) Error() string  { return e.Message }
func (e *errorObject) ErrorCode() int { return e.Code }

// EncodedError is an error whose method may have encoded it, after reserving its memory.
type EncodedError interface {
	error
	// GetEncoding returns the JSON-RPC error object, or nil.
	GetEncoding() []byte
}

// encodeError takes the code and the data from go-ethereum's error interfaces.
func encodeError(err error) []byte {
	if encoded, hasEncoding := errors.AsType[EncodedError](err); hasEncoding && encoded.GetEncoding() != nil {
		return encoded.GetEncoding()
	}
	object := errorObject{Code: codeDefault, Message: err.Error()}
	if coded, hasCode := errors.AsType[ethrpc.Error](err); hasCode {
		object.Code = coded.ErrorCode()
	}
	if detailed, hasData := errors.AsType[ethrpc.DataError](err); hasData {
		object.Data = detailed.ErrorData()
	}
	encoding, err := json.Marshal(object)
	if err != nil {
		return encodeError(newError(pinapi.CodeInternal, "encode the error data: %v", err))
	}
	return encoding
}
