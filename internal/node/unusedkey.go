package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/protocol"
)

// The data directory and that of the key each have these two files from the generation of a key until consensus first runs.
// They distinguish a first start from a lost disk. Either pair alone can outlast a vote: the node may have run with
// another data directory, or with a read-only key directory.
// The stamp is empty, and the record holds the identity key and the stamp's ctime.
// No copy preserves a ctime, so a restored backup of the files is invalid.
const (
	unusedKeyRecordName = "unused-key"
	unusedKeyStampName  = "unused-key.stamp"
)

func buildUnusedKeyRecord(directory string, keys protocol.ValidatorKeys) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(filepath.Join(directory, unusedKeyStampName), &status)
	return fmt.Sprintf("%s %d\n", keys.Validator().IdentityKey, status.Ctim.Nano()), err
}

// MarkKeyUnused records that keys, which the caller has just generated, have cast no vote.
func (c Config) MarkKeyUnused(keys protocol.ValidatorKeys) error {
	return errors.Join(writeUnusedKeyRecord(c.DataDirectory, keys), writeUnusedKeyRecord(filepath.Dir(c.KeyFile), keys))
}

// IsKeyUnused reports whether both original records of MarkKeyUnused for keys exist, and could have been deleted.
func (c Config) IsKeyUnused(keys protocol.ValidatorKeys) bool {
	return hasUnusedKeyRecord(c.DataDirectory, keys) && hasUnusedKeyRecord(filepath.Dir(c.KeyFile), keys)
}

// markKeyUsed durably deletes the records of MarkKeyUnused. It must precede the first vote.
func (c Config) markKeyUsed() error {
	err := deleteUnusedKeyRecord(filepath.Dir(c.KeyFile))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
		err = nil
	}
	return errors.Join(err, deleteUnusedKeyRecord(c.DataDirectory))
}

func writeUnusedKeyRecord(directory string, keys protocol.ValidatorKeys) error {
	if err := durablefs.CreateDirectory(vfs.Default, directory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, unusedKeyStampName), nil, 0o600); err != nil {
		return err
	}
	record, err := buildUnusedKeyRecord(directory, keys)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, unusedKeyRecordName), []byte(record), 0o600)
}

func hasUnusedKeyRecord(directory string, keys protocol.ValidatorKeys) bool {
	expected, stampErr := buildUnusedKeyRecord(directory, keys)
	stored, recordErr := os.ReadFile(filepath.Join(directory, unusedKeyRecordName))
	return stampErr == nil && recordErr == nil && string(stored) == expected && unix.Access(directory, unix.W_OK) == nil
}

func deleteUnusedKeyRecord(directory string) error {
	for _, name := range []string{unusedKeyStampName, unusedKeyRecordName} {
		switch err := os.Remove(filepath.Join(directory, name)); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		default:
			if err := durablefs.SyncDirectory(vfs.Default, directory); err != nil {
				return err
			}
		}
	}
	return nil
}
