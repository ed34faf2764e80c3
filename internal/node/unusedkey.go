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

// A data directory has these two files from the generation of a key until consensus first runs. They distinguish a
// first start from a lost disk. The stamp is empty, and the record holds the identity key and the stamp's ctime.
// No copy preserves a ctime, so a restored backup of the files is invalid.
const (
	unusedKeyRecordName = "unused-key"
	unusedKeyStampName  = "unused-key.stamp"
)

func buildUnusedKeyRecord(dataDirectory string, keys protocol.ValidatorKeys) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(filepath.Join(dataDirectory, unusedKeyStampName), &status)
	return fmt.Sprintf("%s %d\n", keys.Validator().IdentityKey, status.Ctim.Nano()), err
}

// MarkKeyUnused records in dataDirectory that keys, which the caller has just generated, have cast no vote.
func MarkKeyUnused(dataDirectory string, keys protocol.ValidatorKeys) error {
	if err := durablefs.CreateDirectory(vfs.Default, dataDirectory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dataDirectory, unusedKeyStampName), nil, 0o600); err != nil {
		return err
	}
	record, err := buildUnusedKeyRecord(dataDirectory, keys)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dataDirectory, unusedKeyRecordName), []byte(record), 0o600)
}

// IsKeyUnused reports whether dataDirectory has the original files of MarkKeyUnused for keys.
func IsKeyUnused(dataDirectory string, keys protocol.ValidatorKeys) bool {
	expected, stampErr := buildUnusedKeyRecord(dataDirectory, keys)
	stored, recordErr := os.ReadFile(filepath.Join(dataDirectory, unusedKeyRecordName))
	return stampErr == nil && recordErr == nil && string(stored) == expected
}

// markKeyUsed durably deletes the files of MarkKeyUnused. It must precede the first vote.
func markKeyUsed(dataDirectory string) error {
	for _, name := range []string{unusedKeyStampName, unusedKeyRecordName} {
		switch err := os.Remove(filepath.Join(dataDirectory, name)); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		default:
			if err := durablefs.SyncDirectory(vfs.Default, dataDirectory); err != nil {
				return err
			}
		}
	}
	return nil
}
