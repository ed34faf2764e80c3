package protocol_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// omitZeroMembers removes the members of decoded JSON objects that have a zero value, as the field of a later version does.
func omitZeroMembers(value any) (isZero bool) {
	object, isObject := value.(map[string]any)
	if !isObject {
		return value == nil || value == false || value == 0.0
	}
	for name, member := range object {
		if omitZeroMembers(member) {
			delete(object, name)
		}
	}
	return len(object) == 0
}

// Stored blocks replay under these constants, so a change needs a new version. Line N of the file has version N.
func TestReleasedRulesAreUnchanged(t *testing.T) {
	file, err := os.Open("testdata/released-rules.jsonl")
	require.NoError(t, err)
	defer file.Close()
	released := json.NewDecoder(file)
	for version := uint32(1); version <= 4; version++ {
		var expected, actual any
		require.NoError(t, released.Decode(&expected))
		encoding, err := json.Marshal(getRules(t, version))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoding, &actual))
		omitZeroMembers(actual)
		require.Equal(t, expected, actual, "version %d", version)
	}
}
