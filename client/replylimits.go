package client

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/pinchain/pinchain/client/pinapi"
)

// A JSON value of 2 bytes can take over 100 once it is decoded, so maxReplyBytes alone does not bound memory.
const (
	// maxErrorValues bounds an error object. That of a node has a string or one small object as its data.
	maxErrorValues = 64
	// maxBatchLength is a node's limit on the requests of a batch.
	maxBatchLength = 1000
	// maxResultValues bounds the result of a pin_ method. That of pin_getOutputs has the most.
	maxResultValues = 20 * pinapi.MaxQueries
)

// checkValueCount fails if the JSON in text has more than limit array elements and object members. An empty array or
// object counts as having one.
func checkValueCount(name string, text []byte, limit int) error {
	valueCount, isInString := 0, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case !isInString && (character == ',' || character == '[' || character == '{'):
			if valueCount++; valueCount > limit {
				return fmt.Errorf("the %s has more than %d JSON values", name, limit)
			}
		}
	}
	return nil
}

// checkReply bounds the parts of a JSON-RPC message that are decoded whatever the request was: its errors, and its
// length if it is a batch.
func checkReply(message []byte) error {
	if checkValueCount("reply", message, maxErrorValues) == nil {
		return nil
	}
	type envelope struct{ Error errorLimiter }
	if !bytes.HasPrefix(bytes.TrimSpace(message), []byte("[")) {
		return json.Unmarshal(message, new(envelope))
	}
	// An array, unlike a slice, discards the elements past its length.
	var elements [maxBatchLength + 1]json.RawMessage
	if err := json.Unmarshal(message, &elements); err != nil {
		return err
	}
	if elements[maxBatchLength] != nil {
		return fmt.Errorf("the batch has more than %d replies", maxBatchLength)
	}
	return json.Unmarshal(message, new([]envelope))
}

// errorLimiter checks an error object without decoding it.
type errorLimiter struct{}

func (*errorLimiter) UnmarshalJSON(text []byte) error {
	return checkValueCount("error", text, maxErrorValues)
}
