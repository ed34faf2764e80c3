package rpc

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/segmentio/asm/base64"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
)

// Upper estimates of the JSON of a value, without its variable-length parts.
const (
	logJSONBytes         = 380
	topicJSONBytes       = 69
	receiptJSONBytes     = 1100
	transactionJSONBytes = 800
	// revertByteJSONBytes counts a byte of revert data in hex, and as an escape in the decoded reason.
	revertByteJSONBytes = len("00") + len(`\u0000`)
)

// encodeResult returns the JSON of the result of handle. It reserves the memory of a large one first.
func encodeResult(ctx context.Context, handle handler) (json.RawMessage, error) {
	result, err := handle(ctx)
	if revert, isRevert := errors.AsType[*execution.RevertError](err); isRevert {
		return nil, encodeRevert(ctx, revert)
	}
	if encoding, isEncoded := result.(json.RawMessage); isEncoded || err != nil {
		return encoding, err
	}
	if err := reserveResult(ctx, estimateResultBytes(result)); err != nil {
		return nil, err
	}
	return encodeValue(result)
}

// encodeRevert returns the error reply for revert, whose size a caller controls like that of a result.
func encodeRevert(ctx context.Context, revert *execution.RevertError) error {
	if err := reserveResult(ctx, revertByteJSONBytes*len(revert.Data)); err != nil {
		return err
	}
	return newRevertReply(revert)
}

// newRevertReply encodes into one buffer. json.Marshal would allocate six times the reply while it escapes the reason,
// and then keep a buffer of that size for each core.
func newRevertReply(revert *execution.RevertError) *rpcError {
	reply := &rpcError{code: pinapi.CodeReverted, message: revert.Error(), data: hexutil.Bytes(revert.Data)}
	const separator, suffix = `","data":"0x`, `"}`
	prefix := fmt.Sprintf(`{"code":%d,"message":"`, reply.code)
	// The budget counts the length of a reply, so it must have no spare capacity.
	byteCount := len(prefix) + len(separator) + hex.EncodedLen(len(revert.Data)) + len(suffix)
	for _, character := range reply.message {
		var escaped [len(`\u0000`)]byte
		byteCount += len(appendEscapedRune(escaped[:0], character))
	}
	encoding := append(make([]byte, 0, byteCount), prefix...)
	for _, character := range reply.message {
		encoding = appendEscapedRune(encoding, character)
	}
	reply.encoding = append(hex.AppendEncode(append(encoding, separator...), revert.Data), suffix...)
	return reply
}

// appendEscapedRune appends character to a JSON string.
func appendEscapedRune(encoding []byte, character rune) []byte {
	if character < ' ' || character == '"' || character == '\\' {
		return hex.AppendEncode(append(encoding, `\u00`...), []byte{byte(character)})
	}
	return utf8.AppendRune(encoding, character)
}

// encodeValue is json.Marshal, which would scan an encoded value again, and copy an encoded string up to three times.
func encodeValue(value any) (json.RawMessage, error) {
	switch value := value.(type) {
	case json.RawMessage:
		return value, nil
	case hexutil.Bytes:
		encoding := append(make([]byte, 0, len(`"0x"`)+hex.EncodedLen(len(value))), `"0x`...)
		return append(hex.AppendEncode(encoding, value), '"'), nil
	case []byte:
		encoding := make([]byte, len(`""`)+base64.StdEncoding.EncodedLen(len(value)))
		base64.StdEncoding.Encode(encoding[1:len(encoding)-1], value)
		encoding[0], encoding[len(encoding)-1] = '"', '"'
		return encoding, nil
	default:
		return json.Marshal(value)
	}
}

// reserveResult must precede the encoding of a result of byteCount.
func reserveResult(ctx context.Context, byteCount int) error {
	if byteCount <= smallResultBytes {
		return nil
	}
	if err := checkLimit("the estimated size of the result in bytes", byteCount, maxResultBytes); err != nil {
		return err
	}
	if byteCount > longResultBytes {
		if err := fairshare.DeclareLong(ctx); err != nil {
			return err
		}
	}
	return jsonrpc.ReserveResult(ctx, 2*byteCount) // json.Marshal returns a copy of its buffer.
}

// estimateResultBytes returns zero for the types whose size no transaction controls.
func estimateResultBytes(result any) (byteCount int) {
	switch result := result.(type) {
	case []byte:
		return 4 * len(result) / 3
	case hexutil.Bytes:
		return 2 * len(result)
	case *types.Log:
		return logJSONBytes + topicJSONBytes*len(result.Topics) + 2*len(result.Data)
	case *receiptJSON:
		return receiptJSONBytes + estimateListBytes(result.Logs)
	case []*types.Log:
		return estimateListBytes(result)
	case []*receiptJSON:
		return estimateListBytes(result)
	default:
		return 0
	}
}

func estimateListBytes[Element any](list []Element) (byteCount int) {
	for _, element := range list {
		byteCount += estimateResultBytes(element)
	}
	return byteCount
}
