package jsonrpc

import (
	"bytes"
	"encoding/json"

	"github.com/segmentio/asm/ascii"
)

// envelope has the members of one call.
type envelope struct {
	Version    string            `json:"jsonrpc"`
	ID         json.RawMessage   `json:"id"`
	Method     string            `json:"method"`
	Parameters []json.RawMessage `json:"params"`
}

// maxPlainParameters is above the parameter count of every method.
const maxPlainParameters = 8

// decodeEnvelope is json.Unmarshal. Only the parameters of the result may refer to text.
func decodeEnvelope(text []byte) (envelope, error) {
	if plain, isPlain := scanPlainEnvelope(text); isPlain {
		return plain, nil
	}
	var decoded envelope
	err := json.Unmarshal(text, &decoded)
	return decoded, err
}

// scanPlainEnvelope decodes a call as stock clients send a transaction, about ten times faster than json.Unmarshal: it has
// no whitespace between tokens, and only plain values as the id and the parameters.
func scanPlainEnvelope(text []byte) (decoded envelope, isPlain bool) {
	rest := bytes.TrimRight(text, " \r\n")
	for separator := byte('{'); len(rest) > 0 && rest[0] == separator; separator = ',' {
		var key, value []byte
		if key, rest = cutPlainValue(rest[1:]); !bytes.HasPrefix(rest, []byte(":")) {
			return decoded, false
		}
		if string(key) == `"params"` && decoded.Parameters == nil {
			if decoded.Parameters, rest = cutPlainArray(rest[1:]); decoded.Parameters == nil {
				return decoded, false
			}
			continue
		}
		switch value, rest = cutPlainValue(rest[1:]); {
		case string(key) == `"id"` && value != nil:
			decoded.ID = bytes.Clone(value)
		case string(key) == `"jsonrpc"` && string(value) == `"2.0"`:
			decoded.Version = "2.0"
		case string(key) == `"method"` && value != nil && value[0] == '"':
			decoded.Method = string(value[1 : len(value)-1])
		default:
			return decoded, false
		}
	}
	return decoded, decoded.Method != "" && string(rest) == "}"
}

// cutPlainArray returns nil unless text starts with an array of plain values.
func cutPlainArray(text []byte) (values []json.RawMessage, rest []byte) {
	if rest, isEmpty := bytes.CutPrefix(text, []byte("[]")); isEmpty {
		return []json.RawMessage{}, rest
	}
	for separator := byte('['); len(text) > 0 && text[0] == separator && len(values) < maxPlainParameters; separator = ',' {
		var value []byte
		if value, text = cutPlainValue(text[1:]); value == nil {
			return nil, nil
		}
		values = append(values, value)
	}
	if rest, isClosed := bytes.CutPrefix(text, []byte("]")); isClosed {
		return values, rest
	}
	return nil, nil
}

// cutPlainValue returns nil unless text starts with a non-negative integer, or with a string of printable ASCII without escapes.
func cutPlainValue(text []byte) (value, rest []byte) {
	length := 0
	if bytes.HasPrefix(text, []byte(`"`)) {
		length = bytes.IndexByte(text[1:], '"') + 2
		if length == 1 || !ascii.ValidPrint(text[:length]) || bytes.IndexByte(text[:length], '\\') >= 0 {
			return nil, nil
		}
		return text[:length], text[length:]
	}
	for length < len(text) && text[length] >= '0' && text[length] <= '9' {
		length++
	}
	if length == 0 || length > 1 && text[0] == '0' {
		return nil, nil
	}
	return text[:length], text[length:]
}
