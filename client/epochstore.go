package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/statefile"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	epochFileFormatVersion = 1
	// EpochDirectoryName is the last element of a result of SelectEpochDirectory.
	EpochDirectoryName = "verified-epochs"
)

// epochStore keeps the latest verified epoch of one network, in the encoding of a checkpoint. Processes may share its file.
type epochStore struct {
	genesis *protocol.Network
	file    statefile.File[[]byte]
	// mutex excludes other goroutines from the file, and fileLock other processes.
	mutex    sync.Mutex
	fileLock *flock.Flock
	// merged is the last argument of a successful mergeEpoch.
	merged atomic.Pointer[protocol.Network]
}

// OpenVerifier is LoadVerifier for a verifier that stores its latest verified epoch in storeDirectory, and starts from
// the stored one as from a checkpoint. So the keys of an epoch that an earlier run saw end can forge no receipt.
// Several processes and networks may share storeDirectory, which is created if it is missing.
func OpenVerifier(genesisPath, storeDirectory string) (*Verifier, error) {
	verifier, err := LoadVerifier(genesisPath)
	if err != nil {
		return nil, err
	}
	if err := durablefs.CreateDirectory(vfs.Default, storeDirectory, 0o755); err != nil {
		return nil, fmt.Errorf("create the directory of verified epochs: %w", err)
	}
	path := filepath.Join(storeDirectory, verifier.GenesisHash().Hex())
	verifier.store = &epochStore{
		genesis: verifier.network, file: statefile.File[[]byte]{FS: vfs.Default, Path: path, Version: epochFileFormatVersion}, fileLock: flock.New(path + ".lock"),
	}
	if err := verifier.trustEpoch(verifier.network); err != nil {
		return nil, err
	}
	return verifier, nil
}

// SelectEpochDirectory returns the default storeDirectory of OpenVerifier, which is beside the genesis file. If that is read-only, it
// is in fallbackDirectory, or if that is empty, in the user's configuration directory.
func SelectEpochDirectory(genesisPath, fallbackDirectory string) (string, error) {
	genesisDirectory := filepath.Dir(genesisPath)
	switch {
	case unix.Access(genesisDirectory, unix.W_OK) == nil:
		return filepath.Join(genesisDirectory, EpochDirectoryName), nil
	case fallbackDirectory != "":
		return filepath.Join(fallbackDirectory, EpochDirectoryName), nil
	}
	configDirectory, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("%s is not writable: %w", genesisDirectory, err)
	}
	return filepath.Join(configDirectory, "pinchain", EpochDirectoryName), nil
}

// openDefaultVerifier returns the verifier of Dial. It knows the stored epochs as if its nodes had proven them, so
// VerifyReceipt still accepts the proof of an earlier epoch.
func openDefaultVerifier(genesisPath string) (*Verifier, error) {
	directory, err := SelectEpochDirectory(genesisPath, "")
	if err != nil || os.MkdirAll(directory, 0o755) != nil || unix.Access(directory, unix.W_OK) != nil {
		return LoadVerifier(genesisPath)
	}
	verifier, err := OpenVerifier(genesisPath, directory)
	if err == nil {
		verifier.startAtEpoch(verifier.trust.Load().network.Epochs.List()[0])
	}
	return verifier, err
}

// storeLatestEpoch touches the disk only if v has verified an epoch since the last success.
func (v *Verifier) storeLatestEpoch() error {
	latest := v.trust.Load().network.Epochs.Latest().Load()
	if v.store == nil || v.store.merged.Load() == latest {
		return nil
	}
	_, err := v.store.mergeEpoch(latest, false)
	return err
}

// mergeEpoch stores epoch if it follows the stored one, and returns the epoch that is then stored.
// If the two are on different histories, epoch replaces the stored one only if isTrusted.
func (s *epochStore) mergeEpoch(epoch *protocol.Network, isTrusted bool) (*protocol.Network, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.fileLock.Lock(); err != nil {
		return nil, fmt.Errorf("lock the verified epochs: %w", err)
	}
	defer func() { _ = s.fileLock.Unlock() }()
	stored, err := s.readEpoch()
	if err != nil {
		return nil, fmt.Errorf("read the verified epochs (if %s is damaged, delete it and use a checkpoint): %w", s.file.Path, err)
	}
	if !includesEpoch(stored, epoch) && (isTrusted || includesEpoch(epoch, stored)) {
		if err := s.file.Write(protocol.EncodeTrustedCheckpoint(epoch.Epochs.List()[:epoch.Epoch()+1])); err != nil {
			return nil, fmt.Errorf("store verified epoch %d: %w", epoch.Epoch(), err)
		}
		stored = epoch
	}
	s.merged.Store(epoch)
	return stored, nil
}

func (s *epochStore) readEpoch() (*protocol.Network, error) {
	encoding, err := s.file.Read()
	if errors.Is(err, fs.ErrNotExist) {
		return s.genesis.CopyGenesisEpoch(), nil
	}
	if err != nil {
		return nil, err
	}
	return s.genesis.DecodeTrustedCheckpoint(encoding)
}

// includesEpoch reports whether earlier is later or one of its predecessors.
func includesEpoch(later, earlier *protocol.Network) bool {
	return earlier.Epoch() <= later.Epoch() && later.Epochs.List()[earlier.Epoch()].ParentCheckpoint.Checkpoint == earlier.ParentCheckpoint.Checkpoint
}
