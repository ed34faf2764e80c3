package publisher

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	walletFileName      = "wallet"
	walletFormatVersion = 1
)

// Snapshot is the durable state of a Publisher. The zero value is that of a new wallet.
type Snapshot struct {
	// ScannedHash is the last scanned external block; scanning resumes at its fork point with the tip.
	ScannedHash chainhash.Hash
	coins       []coin
	anchors     []followedAnchor

	hasUnlistedCoins bool
}

// Store keeps a Snapshot in one file, which it replaces atomically:
//
//	| SHA-256 of the rest, 32 | version, 1 | RLP of walletRecord |
type Store struct {
	fileSystem   vfs.FS
	directory    string
	path         string
	genesisHash  common.Hash
	walletScript []byte
}

type walletRecord struct {
	GenesisHash  common.Hash
	WalletScript []byte
	ScannedHash  chainhash.Hash
	Coins        []coinRecord
	Anchors      []anchorRecord

	HasUnlistedCoins bool `rlp:"optional"`
}

type coinRecord struct {
	Outpoint   wire.OutPoint
	SeenHeight bitcoin.Height
}

type anchorRecord struct {
	Transaction []byte
	Fee         uint64
	SentHeight  bitcoin.Height
}

// OpenStore creates directory if necessary, and returns the store of the wallet that config identifies.
func OpenStore(fileSystem vfs.FS, directory string, config Config) (*Store, error) {
	store := &Store{
		fileSystem:   fileSystem,
		directory:    directory,
		path:         fileSystem.PathJoin(directory, walletFileName),
		genesisHash:  config.Network.GenesisHash,
		walletScript: WalletScript(config.Key.PubKey()),
	}
	if err := durablefs.CreateDirectory(fileSystem, directory, 0o700); err != nil {
		return nil, fmt.Errorf("create anchor wallet directory: %w", err)
	}
	return store, nil
}

// LoadSnapshot returns the last saved snapshot, or the zero value if there is no file. For a damaged
// file, or that of another key, the error wraps errkind.ErrCorrupt, and the caller may continue from the zero value.
func (s *Store) LoadSnapshot() (Snapshot, error) {
	file, err := s.fileSystem.Open(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return Snapshot{}, nil
	}
	if err != nil {
		return Snapshot{}, fmt.Errorf("open anchor wallet: %w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return Snapshot{}, fmt.Errorf("read anchor wallet: %w", err)
	}
	snapshot, err := s.decodeSnapshot(content)
	if err != nil {
		return Snapshot{}, fmt.Errorf("anchor wallet %s: %w", s.path, err)
	}
	return snapshot, nil
}

// SaveSnapshot makes snapshot durable. After a power loss the file holds it or its predecessor.
func (s *Store) SaveSnapshot(snapshot Snapshot) error {
	if err := s.replaceFile(s.encodeSnapshot(snapshot)); err != nil {
		return fmt.Errorf("save anchor wallet %s: %w", s.path, err)
	}
	return nil
}

func (s *Store) replaceFile(content []byte) error {
	if err := durablefs.ReplaceFile(s.fileSystem, s.path, s.path+".tmp", content); err != nil {
		return err
	}
	return durablefs.SyncDirectory(s.fileSystem, s.directory)
}

func (s *Store) encodeSnapshot(snapshot Snapshot) []byte {
	record := walletRecord{GenesisHash: s.genesisHash, WalletScript: s.walletScript, ScannedHash: snapshot.ScannedHash, HasUnlistedCoins: snapshot.hasUnlistedCoins}
	for _, c := range snapshot.coins {
		record.Coins = append(record.Coins, coinRecord{Outpoint: c.outpoint, SeenHeight: c.seenHeight})
	}
	for _, followed := range snapshot.anchors {
		var transaction bytes.Buffer
		_ = followed.transaction.Serialize(&transaction) // a bytes.Buffer returns no error
		record.Anchors = append(record.Anchors, anchorRecord{Transaction: transaction.Bytes(), Fee: uint64(followed.fee), SentHeight: followed.sentHeight})
	}
	body := append([]byte{walletFormatVersion}, protocol.MustEncodeRLP(&record)...)
	checksum := sha256.Sum256(body)
	return append(checksum[:], body...)
}

func (s *Store) decodeSnapshot(content []byte) (Snapshot, error) {
	if len(content) <= sha256.Size || sha256.Sum256(content[sha256.Size:]) != [sha256.Size]byte(content) {
		return Snapshot{}, errkind.Corruptf("checksum mismatch in %d bytes", len(content))
	}
	body := content[sha256.Size:]
	if body[0] != walletFormatVersion {
		return Snapshot{}, fmt.Errorf("format version is %d, expected %d", body[0], walletFormatVersion)
	}
	var record walletRecord
	if err := rlp.DecodeBytes(body[1:], &record); err != nil {
		return Snapshot{}, errkind.Corruptf("decode record: %w", err)
	}
	if record.GenesisHash != s.genesisHash {
		return Snapshot{}, fmt.Errorf("belongs to genesis %s, expected %s", record.GenesisHash, s.genesisHash)
	}
	if !bytes.Equal(record.WalletScript, s.walletScript) {
		return Snapshot{}, errkind.Corruptf("belongs to the key with script %x, expected %x", record.WalletScript, s.walletScript)
	}
	snapshot := Snapshot{ScannedHash: record.ScannedHash, hasUnlistedCoins: record.HasUnlistedCoins}
	for _, saved := range record.Coins {
		snapshot.coins = append(snapshot.coins, coin{outpoint: saved.Outpoint, seenHeight: saved.SeenHeight})
	}
	for index, saved := range record.Anchors {
		transaction := new(wire.MsgTx)
		if err := transaction.Deserialize(bytes.NewReader(saved.Transaction)); err != nil {
			return Snapshot{}, errkind.Corruptf("decode transaction %d: %w", index, err)
		}
		if len(transaction.TxIn) == 0 || len(transaction.TxOut) != 2 {
			return Snapshot{}, errkind.Corruptf("transaction %d has %d inputs and %d outputs, expected at least 1, and 2", index, len(transaction.TxIn), len(transaction.TxOut))
		}
		snapshot.anchors = append(snapshot.anchors, followedAnchor{transaction: transaction, fee: int64(saved.Fee), sentHeight: saved.SentHeight})
	}
	return snapshot, nil
}
