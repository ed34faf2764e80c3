package client

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func countDecodedValues(value any) (count int) {
	switch container := value.(type) {
	case []any:
		for _, element := range container {
			count += 1 + countDecodedValues(element)
		}
	case map[string]any:
		for _, member := range container {
			count += 1 + countDecodedValues(member)
		}
	default:
		return 0
	}
	return max(count, 1)
}

func FuzzCheckValueCount(f *testing.F) {
	for _, text := range []string{`[1,{},[[]]]`, `{"a,[{":"\\","b":"\",,"}`, `[{"error":{"data":[0]}},null]`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var value any
		if _ = checkReply(text); json.Unmarshal(text, &value) != nil || countDecodedValues(value) == 0 {
			return
		}
		require.Error(t, checkValueCount("value", text, countDecodedValues(value)-1))
		canonical, err := json.Marshal(value)
		require.NoError(t, err)
		require.NoError(t, checkValueCount("value", canonical, countDecodedValues(value)))
	})
}
