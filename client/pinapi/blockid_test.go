package pinapi

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

var (
	exampleHash   = common.Hash{0xab}
	blockIDByJSON = map[string]BlockID{
		`"latest"`:                    AtLatest(),
		`"safe"`:                      AtLatest(),
		`"finalized"`:                 AtLatest(),
		`"pending"`:                   {selector: selectPending},
		`"superfinal"`:                AtSuperfinal(),
		`"earliest"`:                  AtHeight(0),
		`"0x1F"`:                      AtHeight(31),
		`{"blockNumber":"0x2"}`:       AtHeight(2),
		`"` + exampleHash.Hex() + `"`: AtHash(exampleHash),
		`{"blockHash":"` + exampleHash.Hex() + `"}`: AtHash(exampleHash),
	}
)

func TestBlockIDDecodesEveryForm(t *testing.T) {
	for input, expected := range blockIDByJSON {
		var id BlockID
		require.NoError(t, json.Unmarshal([]byte(input), &id), input)
		require.Equal(t, expected, id, input)
	}
	for _, input := range []string{`"newest"`, `12`, `"12"`, `{}`, `"0xffffffffffffffff"`} {
		require.Error(t, json.Unmarshal([]byte(input), new(BlockID)), input)
	}
}

func FuzzBlockIDRoundTrip(f *testing.F) {
	for input := range blockIDByJSON {
		f.Add([]byte(input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second BlockID
		if json.Unmarshal(input, &first) != nil {
			return
		}
		encoding, err := json.Marshal(first)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoding, &second))
		require.Equal(t, first, second)
	})
}
