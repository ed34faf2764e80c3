package client

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzDecodeProofReply checks that the compact path agrees with encoding/json, which a leading space selects.
func FuzzDecodeProofReply(f *testing.F) {
	for _, members := range []string{`"result":"AQ/D"`, `"result":"AQ\/D"`, `"result":""`, `"result":null`, `"result":"AQ==","x":"y"`, `"error":{"code":4}`} {
		f.Add(`{"jsonrpc":"2.0","id":7,` + members + `}`)
	}
	f.Fuzz(func(t *testing.T, reply string) {
		proof, err := decodeProofReply([]byte(reply))
		if expected, expectedErr := decodeProofReply([]byte(" " + reply)); json.Valid([]byte(reply)) {
			require.Equal(t, expected, proof)
			require.Equal(t, expectedErr == nil, err == nil)
		}
	})
}
