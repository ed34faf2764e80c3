// Package blockstore keeps the headers and bodies of external blocks on disk.
//
// Layout of the directory:
//
//	LOCK            held while the store is open
//	identity        frame: hash of the external genesis block
//	executed-pin    frame: hash of the pin from which pruning counts
//	headers         one frame per header, in append order
//	bodies/HASH     frame: one serialized block
//
// Invariants:
//   - Every file but headers is synced under a temporary name and then renamed, so after a crash
//     it is complete or missing.
//   - A write is durable once a Sync that began after it has returned.
//   - A read returns the bytes that were written, or an error. A damaged body or header is
//     dropped, so that the caller can fetch it again.
package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	lockFileName        = "LOCK"
	identityFileName    = "identity"
	executedPinFileName = "executed-pin"
	headerFileName      = "headers"
	bodyDirectoryName   = "bodies"
)

// Store is an open block store. It is safe for concurrent use.
type Store struct {
	lock          io.Closer
	rootDirectory *directory
	bodyDirectory *directory
	headers       *headerLog

	mutex      sync.RWMutex
	bodyHashes map[chainhash.Hash]struct{}
}

// Open opens or creates the store at path. It refuses a store whose genesisHash differs.
func Open(filesystem vfs.FS, path string, genesisHash chainhash.Hash) (*Store, error) {
	bodyPath := filesystem.PathJoin(path, bodyDirectoryName)
	if err := durablefs.CreateDirectory(filesystem, bodyPath, 0o750); err != nil {
		return nil, err
	}
	lock, err := filesystem.Lock(filesystem.PathJoin(path, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock block store %s: %w", path, err)
	}
	store := &Store{
		lock:          lock,
		rootDirectory: &directory{filesystem: filesystem, path: path},
		bodyDirectory: &directory{filesystem: filesystem, path: bodyPath},
	}
	if err := store.loadFiles(genesisHash); err != nil {
		return nil, errors.Join(fmt.Errorf("open block store %s: %w", path, err), lock.Close())
	}
	// A killed process leaves writes that are readable but not yet durable.
	if err := errors.Join(store.headers.file.Sync(), durablefs.SyncDirectory(filesystem, bodyPath), durablefs.SyncDirectory(filesystem, path)); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (s *Store) loadFiles(genesisHash chainhash.Hash) error {
	if _, err := s.rootDirectory.recoverFiles(); err != nil {
		return err
	}
	if err := s.checkIdentity(genesisHash); err != nil {
		return err
	}
	names, err := s.bodyDirectory.recoverFiles()
	if err != nil {
		return err
	}
	s.bodyHashes = parseBodyNames(names)
	s.headers, err = openHeaderLog(s.rootDirectory.filesystem, s.rootDirectory.joinPath(headerFileName))
	return err
}

func parseBodyNames(names []string) map[chainhash.Hash]struct{} {
	hashes := make(map[chainhash.Hash]struct{})
	for _, name := range names {
		if hash, err := chainhash.NewHashFromStr(name); err == nil && hash.String() == name {
			hashes[*hash] = struct{}{}
		}
	}
	return hashes
}

func (s *Store) checkIdentity(genesisHash chainhash.Hash) error {
	stored, err := s.rootDirectory.readFile(identityFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return s.rootDirectory.writeFile(identityFileName, genesisHash[:])
	}
	if err == nil && !bytes.Equal(stored, genesisHash[:]) {
		return fmt.Errorf("the data belongs to an external chain whose genesis block is not %s", genesisHash)
	}
	if errors.Is(err, errkind.ErrCorrupt) {
		return fmt.Errorf("%w; first delete only the file %s and restart, which loses nothing", errkind.MarkIrreplaceable(err), s.rootDirectory.joinPath(identityFileName))
	}
	return err
}

// Close makes all writes durable and releases the store.
func (s *Store) Close() error {
	return errors.Join(s.Sync(), s.headers.file.Close(), s.lock.Close())
}

// Sync makes all completed writes durable. It does no I/O if there were none since the last Sync.
func (s *Store) Sync() error {
	return errors.Join(s.headers.sync(), s.bodyDirectory.sync())
}

// HasBody reports whether the store holds the body of hash. It does no I/O.
func (s *Store) HasBody(hash chainhash.Hash) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, found := s.bodyHashes[hash]
	return found
}

// PutBody stores the serialized block of hash. Call it concurrently for throughput: the
// filesystem then commits the fsyncs together.
func (s *Store) PutBody(hash chainhash.Hash, body []byte) error {
	if s.HasBody(hash) {
		return nil
	}
	if err := s.bodyDirectory.writeFile(hash.String(), body); err != nil {
		return fmt.Errorf("store body %s: %w", hash, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bodyHashes[hash] = struct{}{}
	return nil
}

// GetBody returns the serialized block of hash, or errkind.ErrUnavailable if it is not held.
// If the file is damaged or lost, GetBody deletes the body and returns errkind.ErrCorrupt.
func (s *Store) GetBody(hash chainhash.Hash) ([]byte, error) {
	if !s.HasBody(hash) {
		return nil, errkind.Unavailablef("body %s is not held", hash)
	}
	body, err := s.bodyDirectory.readFile(hash.String())
	if errors.Is(err, fs.ErrNotExist) {
		if !s.HasBody(hash) {
			return nil, errkind.Unavailablef("body %s was pruned", hash)
		}
		err = errkind.Corruptf("%w", err)
	}
	if errors.Is(err, errkind.ErrCorrupt) {
		if deleteErr := s.DeleteBody(hash); deleteErr != nil {
			return nil, deleteErr
		}
	}
	return body, err
}

// DeleteBody removes the body of hash, if it is held. A crash may undo the removal.
func (s *Store) DeleteBody(hash chainhash.Hash) error {
	s.mutex.Lock()
	_, found := s.bodyHashes[hash]
	delete(s.bodyHashes, hash)
	s.mutex.Unlock()
	if !found {
		return nil
	}
	return s.bodyDirectory.removeFile(hash.String())
}

// SaveExecutedPin durably records hash, after all completed writes.
func (s *Store) SaveExecutedPin(hash chainhash.Hash) error {
	if err := s.Sync(); err != nil {
		return err
	}
	if err := s.rootDirectory.writeFile(executedPinFileName, hash[:]); err != nil {
		return fmt.Errorf("store executed pin %s: %w", hash, err)
	}
	return s.rootDirectory.sync()
}

// LoadExecutedPin returns the hash that SaveExecutedPin last recorded, or nil if there is none.
func (s *Store) LoadExecutedPin() (*chainhash.Hash, error) {
	stored, err := s.rootDirectory.readFile(executedPinFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return chainhash.NewHash(stored)
}
