package node

import (
	"crypto/rand"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const keyFileFormatVersion = 1

type keyFile struct {
	FormatVersion uint32      `json:"format_version"`
	Seed          common.Hash `json:"seed"`
	// IsProduction is absent from the keys of a devnet, which one party holds, and from those of a
	// benchmark, which anyone can derive.
	IsProduction bool `json:"production,omitempty"`
}

// GenerateProductionKeyFile writes a random validator seed to path, and returns its keys.
func GenerateProductionKeyFile(path string) (protocol.ValidatorKeys, error) {
	return keyFile{Seed: generateSeed(), IsProduction: true}.write(path)
}

// GenerateKeyFile is like GenerateProductionKeyFile, for a key that nodes accept only in a devnet.
func GenerateKeyFile(path string) (protocol.ValidatorKeys, error) {
	return WriteKeyFile(path, generateSeed())
}

// WriteKeyFile is like GenerateKeyFile, with a given seed.
func WriteKeyFile(path string, seed [32]byte) (protocol.ValidatorKeys, error) {
	return keyFile{Seed: seed}.write(path)
}

func generateSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

func (f keyFile) write(path string) (protocol.ValidatorKeys, error) {
	f.FormatVersion = keyFileFormatVersion
	return protocol.DeriveValidatorKeys(f.Seed), configfile.WriteJSON(path, f, 0o600)
}

// LoadKeyFile returns the keys in the file at path. It refuses a file that other users can access.
func LoadKeyFile(path string) (protocol.ValidatorKeys, error) { return loadKeys(path, true) }

// LoadProductionKeyFile is like LoadKeyFile, but refuses a devnet or benchmark key.
func LoadProductionKeyFile(path string) (protocol.ValidatorKeys, error) { return loadKeys(path, false) }

func loadKeys(path string, isDevnet bool) (keys protocol.ValidatorKeys, err error) {
	if err := configfile.CheckPrivate(path); err != nil {
		return keys, err
	}
	var file keyFile
	if err := configfile.ReadJSON(path, &file); err != nil {
		return keys, err
	}
	if file.FormatVersion != keyFileFormatVersion || file.Seed == (common.Hash{}) {
		return keys, fmt.Errorf("%s: expected format_version %d and a non-zero seed", path, keyFileFormatVersion)
	}
	if !file.IsProduction && !isDevnet {
		return keys, fmt.Errorf("%s is a devnet or benchmark key, which is refused outside a devnet: create a key with `pinchain init` in a new directory", path)
	}
	return protocol.DeriveValidatorKeys(file.Seed), nil
}
