package configfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// maxOutputBytes exceeds the size of every file that a command may replace.
const maxOutputBytes = 256 << 20

// CheckReplaceable guards a command's output against a mistyped path, which may name a key. It returns nil if path is
// "", names no file or an empty one, or isEarlierOutput accepts the file's content, which is then not empty.
// flag names path in the error.
func CheckReplaceable(flag, path string, isEarlierOutput func(content []byte) bool) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	if info.Mode().IsRegular() && info.Size() <= maxOutputBytes {
		content, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
		if len(content) == 0 || isEarlierOutput(content) {
			return nil
		}
	}
	return fmt.Errorf("%s: %s already exists, and is not an earlier output of this flag: choose another path, or move the file away", flag, path)
}

// MatchJSONKeys returns a test for a JSON object that has all of keys. It also accepts the output of another release.
func MatchJSONKeys(keys ...string) func(content []byte) bool {
	return func(content []byte) bool {
		var object map[string]json.RawMessage
		isMatch := json.Unmarshal(content, &object) == nil
		for _, key := range keys {
			isMatch = isMatch && object[key] != nil
		}
		return isMatch
	}
}
