package kvstore

import (
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRetentionDeletesOnlyExpiredKeysOfItsPrefix(t *testing.T) {
	const lastHeight, heightCount = 3*retentionStep + 20, 10
	db, err := Open("db", Identity{}, &pebble.Options{FS: vfs.NewMem()}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer db.Close()
	encodeKey := func(prefix byte, height uint64) []byte { return binary.BigEndian.AppendUint64([]byte{prefix}, height) }
	retentions := []*Retention{{Prefix: 'a'}, {Prefix: 'b', HeightCount: heightCount}, {Prefix: 'c', HeightCount: lastHeight}}
	for height := range uint64(lastHeight + 1) {
		for _, retention := range retentions {
			require.NoError(t, db.Set(encodeKey(retention.Prefix, height), nil, pebble.NoSync))
			require.NoError(t, retention.DeleteExpired(db, height))
		}
	}
	for prefix, lowestHeight := range map[byte]uint64{'a': 0, 'b': 3 * retentionStep, 'c': 0} {
		for height := range uint64(lastHeight + 1) {
			_, found, err := Get(db, encodeKey(prefix, height))
			require.NoError(t, err)
			require.Equal(t, height >= lowestHeight, found, "prefix %c, height %d", prefix, height)
		}
	}
}
