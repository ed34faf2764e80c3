package kvstore

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

const stepCount = 11

func openDatabase(filesystem vfs.FS) (*pebble.DB, error) {
	return Open("/data/store", Identity{FormatVersion: 1}, &pebble.Options{FS: filesystem}, slog.New(slog.DiscardHandler))
}

func buildRecord(step int) (key, value []byte) {
	return []byte{'k', byte(step)}, bytes.Repeat([]byte{byte(step)}, 3000)
}

// writeRecords leaves records in tables and in a recycled write-ahead log.
func writeRecords(db *pebble.DB, confirm func(step int)) error {
	for step := 1; step <= stepCount; step++ {
		key, value := buildRecord(step)
		if err := db.Set(key, value, pebble.Sync); err != nil {
			return err
		}
		confirm(step)
		if step%4 == 0 {
			if err := db.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestDiskFaults(t *testing.T) {
	crashtest.Run(t, crashtest.Subject{
		Write: func(filesystem vfs.FS, confirm func(int)) error {
			db, err := openDatabase(filesystem)
			if err != nil {
				return err
			}
			return errors.Join(writeRecords(db, confirm), db.Close())
		},
		Verify: func(t *testing.T, filesystem vfs.FS, confirmedStep int) error {
			db, err := openDatabase(filesystem)
			if err != nil {
				return err
			}
			defer db.Close()
			for step := 1; step <= stepCount; step++ {
				key, expected := buildRecord(step)
				value, found, err := Get(db, key)
				if err != nil {
					return err
				}
				require.True(t, found || step > confirmedStep, "confirmed record %d is missing", step)
				require.True(t, !found || bytes.Equal(expected, value), "record %d differs", step)
			}
			return nil
		},
	})
}

func FuzzDecodeMark(f *testing.F) {
	f.Add(encodeMark(syncMark{Version: markVersion, Length: 7}))
	f.Fuzz(func(t *testing.T, encoding []byte) {
		if mark, isIntact := decodeMark(encoding); isIntact {
			require.Equal(t, encoding, encodeMark(mark))
		}
	})
}
