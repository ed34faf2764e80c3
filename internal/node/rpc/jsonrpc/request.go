package jsonrpc

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"

	"github.com/pinchain/pinchain/client/pinapi"
)

var nullID = json.RawMessage("null")

// request is a decoded message. It does not refer to the message's text.
type request struct {
	calls   []call
	isBatch bool
}

// call has either a method and its arguments, or an error.
type call struct {
	// id is nil in a notification, which gets no reply.
	id        json.RawMessage
	method    *method
	arguments []reflect.Value
	err       error
}

// countValues bounds the values of text that contain no other value, without parsing it.
func countValues(text []byte) int { return bytes.Count(text, []byte(",")) + 1 }

// countContainers bounds the arrays and objects of text, without parsing it.
func countContainers(text []byte) int {
	return bytes.Count(text, []byte("[")) + bytes.Count(text, []byte("{"))
}

// exceedsDepth reports whether the valid JSON encoding nests more than maxDepth arrays and objects.
func exceedsDepth(encoding []byte, maxDepth int) bool {
	if countContainers(encoding) <= maxDepth {
		return false
	}
	depth, isInString := 0, false
	for index := 0; index < len(encoding) && depth <= maxDepth; index++ {
		switch character := encoding[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '[', character == '{':
			depth++
		case character == ']', character == '}':
			depth--
		}
	}
	return depth > maxDepth
}

func isBatch(text []byte) bool { return bytes.HasPrefix(bytes.TrimLeft(text, " \t\r\n"), []byte("[")) }

func newInvalidRequest(code int, format string, args ...any) request {
	return request{calls: []call{{id: nullID, err: newError(code, format, args...)}}}
}

func (s *Server) decodeRequest(text []byte) request {
	if !isBatch(text) {
		return request{calls: []call{s.decodeCall(text)}}
	}
	// An array, unlike a slice, discards the elements past its length.
	var elements [MaxBatchLength + 1]json.RawMessage
	switch err := json.Unmarshal(text, &elements); {
	case err != nil:
		return newInvalidRequest(codeParseError, "parse error: %v", err)
	case elements[0] == nil:
		return newInvalidRequest(codeInvalidRequest, "empty batch")
	case elements[MaxBatchLength] != nil:
		refused := newInvalidRequest(codeInvalidRequest, "batch too large: the limit is %d requests", MaxBatchLength)
		if id := s.decodeCall(elements[0]).id; id != nil {
			refused.calls[0].id = id // Clients match the reply to a batch by one of its ids.
		}
		refused.isBatch = true
		return refused
	}
	batch := request{isBatch: true}
	for index := 0; elements[index] != nil; index++ {
		batch.calls = append(batch.calls, s.decodeCall(elements[index]))
	}
	return batch
}

func (s *Server) decodeCall(text []byte) (decoded call) {
	envelope, err := decodeEnvelope(text)
	mistyped, isMistyped := errors.AsType[*json.UnmarshalTypeError](err)
	id := envelope.ID
	switch {
	case err != nil && !isMistyped:
		return call{id: nullID, err: newError(codeParseError, "parse error: %v", err)}
	case len(id) > maxEchoedBytes || id != nil && (id[0] == '{' || id[0] == '['):
		return call{id: nullID, err: newError(codeInvalidRequest, "invalid request: id must be a string or a number of at most %d bytes", maxEchoedBytes)}
	case envelope.Version != "2.0" || envelope.Method == "":
		if id == nil {
			id = nullID
		}
		return call{id: id, err: newError(codeInvalidRequest, `invalid request: expected an object with "jsonrpc":"2.0" and a method`)}
	case isMistyped:
		return call{id: id, err: newError(pinapi.CodeInvalidParams, "%s has the unexpected type %s", mistyped.Field, mistyped.Value)}
	}
	registered, exists := s.methods.Load(envelope.Method)
	if !exists {
		return call{id: id, err: newError(CodeMethodNotFound, "the method %.100s does not exist/is not available", envelope.Method)}
	}
	decoded = call{id: id, method: registered.(*method)}
	defer s.recoverPanic(decoded.method.name, &decoded.err)
	decoded.arguments, decoded.err = decoded.method.decodeArguments(envelope.Parameters)
	return decoded
}
