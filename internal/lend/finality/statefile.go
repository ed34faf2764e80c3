package finality

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// StateFileName is the file in Config.Directory that caches a service's scan:
//
//	| format version, 1 byte | gob of the state | SHA-256 of the preceding bytes |
const StateFileName = "state"

// owner is the part of every state that names its deployment.
type owner struct {
	GenesisHash common.Hash
	Contract    common.Address
}

// LoadState decodes the state file into state, which has the fields of owner. It returns false if the file is missing or
// unusable, and state is then undefined.
func (c Config) LoadState(state any, formatVersion byte) (isLoaded bool, _ error) {
	path := filepath.Join(c.Directory, StateFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	var saved owner
	if err := errors.Join(DecodeState(content, &saved, formatVersion), DecodeState(content, state, formatVersion)); err != nil {
		c.Logger.Warn("state file is unusable; scanning again from the genesis pin", "path", path, "error", err)
		return false, nil
	}
	if saved != (owner{c.Network.GenesisHash, c.Deployment.Lend}) {
		return false, fmt.Errorf("%s belongs to contract %s of network %s, expected contract %s of network %s",
			path, saved.Contract, saved.GenesisHash, c.Deployment.Lend, c.Network.GenesisHash)
	}
	return true, nil
}

// DecodeState accepts the content of a state file of each version up to formatVersion.
func DecodeState(content []byte, state any, formatVersion byte) error {
	checksumOffset := len(content) - sha256.Size
	if checksumOffset < 1 || sha256.Sum256(content[:checksumOffset]) != [sha256.Size]byte(content[checksumOffset:]) {
		return errkind.Corruptf("checksum mismatch")
	}
	if content[0] < 1 || content[0] > formatVersion {
		return fmt.Errorf("format version is %d, expected 1..%d", content[0], formatVersion)
	}
	return gob.NewDecoder(bytes.NewReader(content[1:checksumOffset])).Decode(state)
}

// SaveState replaces the state file atomically.
func (c Config) SaveState(state any, formatVersion byte) error {
	content := bytes.NewBuffer([]byte{formatVersion})
	if err := gob.NewEncoder(content).Encode(state); err != nil {
		return err
	}
	checksum := sha256.Sum256(content.Bytes())
	return configfile.Write(filepath.Join(c.Directory, StateFileName), append(content.Bytes(), checksum[:]...), 0o600)
}
