package state

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/ethdb"

	"github.com/pinchain/pinchain/internal/errkind"
)

// checkedStore records the first failed read. go-ethereum's rawdb accessors discard read errors,
// and pathdb then caches the account or slot as absent, so every later result is suspect.
type checkedStore struct {
	ethdb.KeyValueStore
	failure atomic.Pointer[error]
}

// Get implements ethdb.KeyValueReader.
func (s *checkedStore) Get(key []byte) (value []byte, err error) {
	if err := s.getFailure(); err != nil {
		return nil, err
	}
	defer func() {
		// Pebble reports a checksum mismatch to its logger, and go-ethereum's logger panics.
		if cause := recover(); cause != nil {
			err = errkind.Corruptf("%v", cause)
		}
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			s.failure.CompareAndSwap(nil, new(fmt.Errorf("read state key %x: %w", key, err)))
		}
	}()
	return s.KeyValueStore.Get(key)
}

// Close implements io.Closer. It leaves a corrupt store open, because the recovered panic leaked
// file references, on which Pebble's Close would panic again.
func (s *checkedStore) Close() error {
	if err := s.getFailure(); errors.Is(err, errkind.ErrCorrupt) {
		return err
	}
	return s.KeyValueStore.Close()
}

func (s *checkedStore) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
