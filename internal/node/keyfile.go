package node

import (
	"crypto/rand"
	"fmt"
	"os"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const keyFileFormatVersion = 1

type keyFile struct {
	FormatVersion uint32      `json:"format_version"`
	Seed          common.Hash `json:"seed"`
}

// GenerateKeyFile writes a random validator seed to path, and returns its keys.
func GenerateKeyFile(path string) (protocol.ValidatorKeys, error) {
	var seed [32]byte
	rand.Read(seed[:])
	return WriteKeyFile(path, seed)
}

// WriteKeyFile writes the validator seed to path, and returns its keys.
func WriteKeyFile(path string, seed [32]byte) (protocol.ValidatorKeys, error) {
	return protocol.DeriveValidatorKeys(seed), configfile.WriteJSON(path, keyFile{keyFileFormatVersion, seed}, 0o600)
}

// LoadKeyFile returns the keys in the file that GenerateKeyFile wrote. It refuses a file that
// other users can access.
func LoadKeyFile(path string) (keys protocol.ValidatorKeys, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return keys, err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return keys, fmt.Errorf("%s has mode %#o and is accessible to other users: run chmod 600 on it", path, info.Mode().Perm())
	}
	var file keyFile
	if err := configfile.ReadJSON(path, &file); err != nil {
		return keys, err
	}
	if file.FormatVersion != keyFileFormatVersion || file.Seed == (common.Hash{}) {
		return keys, fmt.Errorf("%s: expected format_version %d and a non-zero seed", path, keyFileFormatVersion)
	}
	return protocol.DeriveValidatorKeys(file.Seed), nil
}
