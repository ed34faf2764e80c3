package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pinchain/pinchain/internal/protocol"
)

// listKeyNumbers returns, in ascending order, each N for which the replacement key keyPath.N exists.
func listKeyNumbers(keyPath string) (numbers []int, err error) {
	entries, err := os.ReadDir(filepath.Dir(keyPath))
	for _, entry := range entries {
		if suffix, isKey := strings.CutPrefix(entry.Name(), filepath.Base(keyPath)+"."); isKey {
			if number, _ := strconv.Atoi(suffix); number > 0 && strconv.Itoa(number) == suffix {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func getReplacementKeyPath(keyPath string, number int) string {
	return fmt.Sprintf("%s.%d", keyPath, number)
}

// GenerateNextKeyFile writes a replacement key beside config.KeyFile. The node uses it, without a restart, once
// a network change names it. Its number exceeds the epoch of network, so it differs from that of an earlier epoch's key that was renamed to config.KeyFile.
func GenerateNextKeyFile(config Config, network *protocol.Network) (path string, keys protocol.ValidatorKeys, err error) {
	numbers, err := listKeyNumbers(config.KeyFile)
	if err != nil {
		return "", keys, err
	}
	path = getReplacementKeyPath(config.KeyFile, slices.Max(append(numbers, int(network.Epoch())))+1)
	keys, err = generateKey(path, config.KeyFile, !network.IsDevnet())
	return path, keys, err
}

// LoadNodeKeys returns the key of config.KeyFile, and then those of GenerateNextKeyFile, oldest first. With an error,
// it returns those that it could read.
func LoadNodeKeys(config Config, isDevnet bool) (loaded []protocol.ValidatorKeys, err error) {
	paths := []string{config.KeyFile}
	numbers, err := listKeyNumbers(config.KeyFile)
	for _, number := range numbers {
		paths = append(paths, getReplacementKeyPath(config.KeyFile, number))
	}
	for _, path := range paths {
		keys, loadErr := loadKeys(path, isDevnet)
		if err = errors.Join(err, loadErr); loadErr == nil {
			loaded = append(loaded, keys)
		}
	}
	return loaded, err
}
