package portal

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
)

const jsonWhitespace = " \t\r\n"

// nodeRequest is what the portal sends to each node that it asks: a user's request, or a segment of a batch.
type nodeRequest struct {
	body []byte
	// calls is empty if a node refuses body as a whole.
	calls   []rpcCall
	isBatch bool
	// route is routeAnyNode, routeNewFilter, or the index of the node that has the filters of calls.
	route int
	// forwardedFor lets a node that trusts the portal give each user its own share.
	forwardedFor string
	nodeOffset   int
	// isForOneNode is set by nodeOffsetHeader. Other nodes then confirm no nonce.
	isForOneNode bool
	// isForWallet is set if the user's whole request has a call that decidesOutcome.
	isForWallet bool
}

// rpcCall is decoded as a node decodes it, so both see the same method.
type rpcCall struct {
	Version string `json:"jsonrpc"`
	// ID is nil in a notification, which gets no response.
	ID     json.RawMessage `json:"id,omitempty"`
	Method string          `json:"method"`
	// Parameters has only the first one, which is the transaction of a send or the id of a filter.
	Parameters [1]json.RawMessage `json:"params"`

	text json.RawMessage
}

// rpcResponse is the reply to one call.
type rpcResponse struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Result  json.RawMessage `json:"result,omitempty"`
	Error   *replyError     `json:"error,omitempty"`
}

// replyError is the error object of a response, in the form that package client classifies.
type replyError struct {
	Code    int             `json:"code"`
	Message string          `json:"message"`
	Data    json.RawMessage `json:"data,omitempty"`
}

func (e *replyError) Error() string  { return e.Message }
func (e *replyError) ErrorCode() int { return e.Code }

// splitMessage returns the elements of a batch, or else text. It returns none of a batch that is malformed or too long for a node.
func splitMessage(text []byte) (elements []json.RawMessage, isBatch bool) {
	if !bytes.HasPrefix(bytes.TrimLeft(text, jsonWhitespace), []byte("[")) {
		return []json.RawMessage{text}, false
	}
	var bounded [jsonrpc.MaxBatchLength + 1]json.RawMessage // An array discards the elements past its length.
	if json.Unmarshal(text, &bounded) != nil || bounded[jsonrpc.MaxBatchLength] != nil {
		return nil, true
	}
	return slices.DeleteFunc(bounded[:], func(element json.RawMessage) bool { return element == nil }), true
}

// decodeCalls gives a malformed call no method, and leaves its refusal to the node.
func decodeCalls(body []byte) (calls []rpcCall, isBatch bool) {
	elements, isBatch := splitMessage(body)
	for _, element := range elements {
		call := rpcCall{text: element}
		if json.Unmarshal(element, &call) != nil {
			call.Method = ""
		}
		calls = append(calls, call)
	}
	return calls, isBatch
}

// decodeResponses returns nil if reply is malformed or truncated.
func decodeResponses(reply []byte) []rpcResponse {
	elements, _ := splitMessage(reply)
	responses := make([]rpcResponse, len(elements))
	for index, element := range elements {
		if json.Unmarshal(element, &responses[index]) != nil {
			return nil
		}
	}
	return responses
}

// matchResponses returns a pointer into responses, or nil, for each call. Calls with equal ids get their responses in order.
func (r nodeRequest) matchResponses(responses []rpcResponse) []*rpcResponse {
	if !r.isBatch && len(responses) == 1 {
		return []*rpcResponse{&responses[0]}
	}
	responsesByID := map[string][]*rpcResponse{}
	for index, response := range responses {
		responsesByID[string(response.ID)] = append(responsesByID[string(response.ID)], &responses[index])
	}
	matches := make([]*rpcResponse, len(r.calls))
	for index, call := range r.calls {
		if remaining := responsesByID[string(call.ID)]; len(remaining) > 0 {
			matches[index], responsesByID[string(call.ID)] = remaining[0], remaining[1:]
		}
	}
	return matches
}

// buildErrorResponses returns the same error for each call that has an id.
func (r nodeRequest) buildErrorResponses(code int, cause error) (responses []rpcResponse) {
	for _, call := range r.calls {
		if call.ID != nil {
			responses = append(responses, rpcResponse{Version: "2.0", ID: call.ID, Error: &replyError{Code: code, Message: cause.Error()}})
		}
	}
	return responses
}

func (r nodeRequest) encodeReply(responses []rpcResponse) io.Reader {
	switch {
	case len(responses) == 0:
		return bytes.NewReader(nil)
	case r.isBatch:
		return bytes.NewReader(encodeJSON(responses))
	default:
		return bytes.NewReader(encodeJSON(responses[0]))
	}
}

// encodeJSON keeps the bytes of each id, by which matchResponses compares them.
func encodeJSON(value any) []byte {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(err) // Each json.RawMessage in value comes from a decoder or an encoder.
	}
	return bytes.TrimRight(buffer.Bytes(), jsonWhitespace)
}

// arrayWriter streams the replies of several batches as one array.
type arrayWriter struct {
	writer io.Writer
	isOpen bool
}

// appendReply writes the elements of reply, which is an array, one response, or empty.
func (w *arrayWriter) appendReply(reply io.Reader) error {
	// The last half of the window is written only with the next one, because it may have the closing bracket.
	const windowBytes = 32 << 10
	reader := bufio.NewReaderSize(reply, windowBytes)
	window, err := reader.Peek(windowBytes)
	content, isArray := bytes.CutPrefix(bytes.TrimLeft(window, jsonWhitespace), []byte("["))
	if errors.Is(err, io.EOF) && len(bytes.Trim(content, jsonWhitespace+"]")) == 0 {
		return nil
	}
	separator := "["
	if w.isOpen {
		separator = ","
	}
	w.isOpen = true
	if _, err := io.WriteString(w.writer, separator); err != nil {
		return err
	}
	for err == nil {
		writtenBytes := max(0, len(content)-windowBytes/2)
		if _, err := w.writer.Write(content[:writtenBytes]); err != nil {
			return err
		}
		_, _ = reader.Discard(windowBytes - len(content) + writtenBytes) // These bytes are buffered.
		content, err = reader.Peek(windowBytes)
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if isArray {
		content = bytes.TrimSuffix(bytes.TrimRight(content, jsonWhitespace), []byte("]"))
	}
	_, err = w.writer.Write(content)
	return err
}

// closeArray writes nothing if all calls were notifications.
func (w *arrayWriter) closeArray() (err error) {
	if w.isOpen {
		_, err = io.WriteString(w.writer, "]\n")
	}
	return err
}
