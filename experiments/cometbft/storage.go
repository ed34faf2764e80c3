package cometbft

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
)

// closableDatabase reports every key as absent once it is closed. CometBFT never waits for its
// gossip goroutines, which tolerate a missing block but panic on a read error.
type closableDatabase struct {
	dbm.DB
	mutex    sync.RWMutex
	isClosed bool
}

func (d *closableDatabase) Get(key []byte) ([]byte, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.isClosed {
		return nil, nil
	}
	return d.DB.Get(key)
}

func (d *closableDatabase) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	return d.DB.Close()
}

// prepareWAL makes the write-ahead log at path hold the end marker of lastHeight. Block sync and the
// handshake write no marker, and without one a restart during the next height would skip the replay,
// and so forget this validator's lock and votes. A log that lacks the marker holds only decided
// heights and may end in a torn record, so it is replaced.
func prepareWAL(path string, lastHeight int64) error {
	hasMarker := false
	err := accessWAL(path, func(wal cmtconsensus.WAL) error {
		reader, isFound, err := wal.SearchForEndHeight(lastHeight, &cmtconsensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
		if hasMarker = isFound; isFound {
			return reader.Close()
		}
		return err
	})
	if err != nil || hasMarker {
		return err
	}
	if err := os.RemoveAll(filepath.Dir(path)); err != nil {
		return err
	}
	return accessWAL(path, func(wal cmtconsensus.WAL) error {
		return wal.WriteSync(cmtconsensus.EndHeightMessage{Height: lastHeight})
	})
}

func accessWAL(path string, access func(cmtconsensus.WAL) error) error {
	wal, err := cmtconsensus.NewWAL(path)
	if err != nil {
		return err
	}
	if err := wal.Start(); err != nil {
		return err
	}
	defer wal.Wait()
	return errors.Join(access(wal), wal.Stop())
}
