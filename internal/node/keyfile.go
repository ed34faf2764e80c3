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

// GenerateProductionKeyFile writes a random validator seed to path, marks it as unused, and returns its keys.
func GenerateProductionKeyFile(path string) (protocol.ValidatorKeys, error) {
	return generateKey(path, path, true)
}

// GenerateKeyFile is like GenerateProductionKeyFile, for a key that nodes accept only in a devnet.
func GenerateKeyFile(path string) (protocol.ValidatorKeys, error) {
	return generateKey(path, path, false)
}

// WriteKeyFile is like GenerateKeyFile, with a given seed. It does not mark the key as unused.
func WriteKeyFile(path string, seed [32]byte) (protocol.ValidatorKeys, error) {
	return keyFile{Seed: seed}.write(path)
}

// generateKey writes a key to path, for the node whose key_file is mainKeyPath. The mark comes first, so that a crash leaves no key without it.
func generateKey(path, mainKeyPath string, isProduction bool) (protocol.ValidatorKeys, error) {
	file := keyFile{IsProduction: isProduction}
	rand.Read(file.Seed[:])
	keys := protocol.DeriveValidatorKeys(file.Seed)
	if err := (Config{KeyFile: mainKeyPath}).LocateContinuity(keys).MarkKeyUnused(); err != nil {
		return keys, err
	}
	return file.write(path)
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
