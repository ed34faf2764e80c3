package jsonrpc

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

// stockSends has the forms of the Go client, viem and ethers.
var stockSends = []string{
	`{"jsonrpc":"2.0","id":12,"method":"pin_sendRawTransactionWithProof","params":["0x02f8",2000]}` + "\n",
	`{"jsonrpc":"2.0","id":0,"method":"eth_sendRawTransaction","params":["0x02f8"]}`,
	`{"method":"eth_sendRawTransaction","params":["0x02f8"],"id":"a","jsonrpc":"2.0"}`,
}

func TestStockSendsArePlain(t *testing.T) {
	for _, text := range stockSends {
		_, isPlain := scanPlainEnvelope([]byte(text))
		require.True(t, isPlain, text)
	}
}

func FuzzScanPlainEnvelope(f *testing.F) {
	for text := range expectedReplies {
		f.Add([]byte(text))
	}
	for _, text := range stockSends {
		f.Add([]byte(text))
	}
	for _, members := range []string{`"id":01`, `"id":1.5`, `"id":"\u0041"`, `"id":"`, `"id":1,"id":2`, `"params":[1],"params":[]`, `"params":[1,]`, `"params":]`, `"ID":1`, ``} {
		f.Add([]byte(`{"method":"a",` + members + `}`))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if scanned, isPlain := scanPlainEnvelope(text); isPlain {
			var expected envelope
			require.NoError(t, json.Unmarshal(text, &expected))
			require.Equal(t, expected, scanned)
		}
	})
}
