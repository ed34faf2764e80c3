package anchor

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Reader reads the system account's storage. A key that was never stored holds zero.
type Reader interface {
	Load(key common.Hash) common.Hash
}

// Storage reads and writes the system account's storage.
type Storage interface {
	Reader
	Store(key, value common.Hash)
}

// A storage key is the Keccak-256 of keyNamespace, a name and the arguments:
//
//	"superfinal-height", "anchored-height"    a local height
//	"accepted", "conflicts"                   the length of that record list
//	"accepted", "conflicts" + index + word    a word of a record
//	"conflict-marker" + height + block hash   1 if "conflicts" holds the checkpoint
//	"anchored-epoch"                          Frontier.Epoch
//	"epoch-end" + epoch                       the external height of its end anchor, below "anchored-epoch"
//	"block-hash" + height                     the archived hash of that local block
const keyNamespace = "pinchain/anchor/v1/"

const (
	superfinalHeightName = "superfinal-height"
	anchoredHeightName   = "anchored-height"
	conflictMarkerName   = "conflict-marker"
	anchoredEpochName    = "anchored-epoch"
	epochEndName         = "epoch-end"
	blockHashName        = "block-hash"

	acceptedList recordList = "accepted"
	conflictList recordList = "conflicts"
)

// Record describes an anchor that was claimed at the confirmation depth with a valid certificate.
type Record struct {
	protocol.Checkpoint
	Outpoint       wire.OutPoint
	ExternalHeight bitcoin.Height
	// PinHeight is the height of the pin of the local block that recorded the anchor.
	PinHeight bitcoin.Height
	// IsOrphaned reports that a reorg removed an accepted anchor. It is never set on a conflict.
	IsOrphaned bool
}

// GetSuperfinalHeight returns the highest local height that an accepted anchor has ever covered.
func GetSuperfinalHeight(storage Reader) protocol.Height {
	return protocol.Height(loadUint64(storage, deriveKey(superfinalHeightName)))
}

// GetAnchoredHeight returns the highest local height that an accepted anchor on the pinned chain covers.
func GetAnchoredHeight(storage Reader) protocol.Height {
	return protocol.Height(loadUint64(storage, deriveKey(anchoredHeightName)))
}

func getAnchoredEpoch(storage Reader) quorum.Epoch {
	return quorum.Epoch(loadUint64(storage, deriveKey(anchoredEpochName)))
}

// GetEndAnchorHeight returns the external height of the accepted end anchor of epoch on the pinned chain, or false.
func GetEndAnchorHeight(storage Reader, epoch quorum.Epoch) (bitcoin.Height, bool) {
	return bitcoin.Height(loadUint64(storage, deriveEpochEndKey(epoch))), epoch < getAnchoredEpoch(storage)
}

// CountRecords returns the number of anchors ever accepted, including orphaned ones.
func CountRecords(storage Reader) uint64 { return acceptedList.countRecords(storage) }

// GetRecord returns an accepted anchor. index counts in order of acceptance and is below CountRecords.
func GetRecord(storage Reader, index uint64) Record { return acceptedList.loadRecord(storage, index) }

// CountConflicts returns the number of recorded conflicting anchors.
func CountConflicts(storage Reader) uint64 { return conflictList.countRecords(storage) }

// GetConflict returns a conflicting anchor. index is below CountConflicts.
func GetConflict(storage Reader, index uint64) Record { return conflictList.loadRecord(storage, index) }

// HasConflict reports whether checkpoint is recorded as a conflict.
func HasConflict(storage Reader, checkpoint protocol.Checkpoint) bool {
	return loadUint64(storage, deriveConflictMarkerKey(checkpoint)) != 0
}

// ArchiveBlockHash stores the hash of the local block at height, with which anchors of any age are compared.
func ArchiveBlockHash(storage Storage, height protocol.Height, hash common.Hash) {
	storage.Store(deriveBlockHashKey(height), hash)
}

// GetArchivedBlockHash returns false if ArchiveBlockHash was not called for height.
func GetArchivedBlockHash(storage Reader, height protocol.Height) (common.Hash, bool) {
	hash := storage.Load(deriveBlockHashKey(height))
	return hash, hash != common.Hash{}
}

func deriveBlockHashKey(height protocol.Height) common.Hash {
	return deriveKey(blockHashName, binary.BigEndian.AppendUint64(nil, uint64(height))...)
}

func deriveKey(name string, arguments ...byte) common.Hash {
	return crypto.Keccak256Hash([]byte(keyNamespace+name), arguments)
}

func deriveConflictMarkerKey(checkpoint protocol.Checkpoint) common.Hash {
	return deriveKey(conflictMarkerName, checkpoint.Statement().Body...)
}

func deriveEpochEndKey(epoch quorum.Epoch) common.Hash {
	return deriveKey(epochEndName, binary.BigEndian.AppendUint32(nil, uint32(epoch))...)
}

func loadUint64(storage Reader, key common.Hash) uint64 {
	word := storage.Load(key)
	return binary.BigEndian.Uint64(word[common.HashLength-8:])
}

func storeUint64(storage Storage, key common.Hash, value uint64) {
	storage.Store(key, common.BytesToHash(binary.BigEndian.AppendUint64(nil, value)))
}

// recordList names an append-only list of records in storage.
type recordList string

// A record occupies three words: the block hash, the txid in display order, and the summary:
//
//	| local height, 8 | vout, 4 | external height, 4 | pin height, 4 | orphaned, 1 | zero, 11 |
const (
	summaryWord byte = iota
	blockHashWord
	txidWord
)

func (l recordList) deriveWordKey(index uint64, word byte) common.Hash {
	return deriveKey(string(l), append(binary.BigEndian.AppendUint64(nil, index), word)...)
}

func (l recordList) countRecords(storage Reader) uint64 {
	return loadUint64(storage, deriveKey(string(l)))
}

func (l recordList) appendRecord(storage Storage, record Record) {
	recordCount := l.countRecords(storage)
	l.storeRecord(storage, recordCount, record)
	storeUint64(storage, deriveKey(string(l)), recordCount+1)
}

func (l recordList) storeRecord(storage Storage, index uint64, record Record) {
	var summary common.Hash
	binary.BigEndian.PutUint64(summary[0:], uint64(record.Height))
	binary.BigEndian.PutUint32(summary[8:], record.Outpoint.Index)
	binary.BigEndian.PutUint32(summary[12:], uint32(record.ExternalHeight))
	binary.BigEndian.PutUint32(summary[16:], uint32(record.PinHeight))
	if record.IsOrphaned {
		summary[20] = 1
	}
	storage.Store(l.deriveWordKey(index, summaryWord), summary)
	storage.Store(l.deriveWordKey(index, blockHashWord), record.BlockHash)
	storage.Store(l.deriveWordKey(index, txidWord), bitcoin.ToDisplayOrder(record.Outpoint.Hash))
}

func (l recordList) loadRecord(storage Reader, index uint64) Record {
	summary := storage.Load(l.deriveWordKey(index, summaryWord))
	return Record{
		Checkpoint: protocol.Checkpoint{
			Height:    protocol.Height(binary.BigEndian.Uint64(summary[0:])),
			BlockHash: storage.Load(l.deriveWordKey(index, blockHashWord)),
		},
		Outpoint: wire.OutPoint{
			Hash:  bitcoin.FromDisplayOrder(storage.Load(l.deriveWordKey(index, txidWord))),
			Index: binary.BigEndian.Uint32(summary[8:]),
		},
		ExternalHeight: bitcoin.Height(binary.BigEndian.Uint32(summary[12:])),
		PinHeight:      bitcoin.Height(binary.BigEndian.Uint32(summary[16:])),
		IsOrphaned:     summary[20] != 0,
	}
}
