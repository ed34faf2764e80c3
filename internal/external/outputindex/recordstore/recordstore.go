// Package recordstore defines the persistent base of the output index: a sorted, multi-version
// map from output ids to records. A Store knows nothing about blocks, pins or expiry.
package recordstore

import (
	"bytes"
	"cmp"

	"github.com/pinchain/pinchain/internal/external"
)

// TxidPrefix is the part of a txid that all OutputIDs of the transaction share.
type TxidPrefix [external.OutputIDPrefixBytes]byte

// TxidSuffix is the rest of a txid in display order.
type TxidSuffix [32 - external.OutputIDPrefixBytes]byte

// Record describes one creation of an output, and its spend. Only a repeated txid gives one ID
// several heights.
type Record struct {
	ID         external.OutputID
	ScriptHash [32]byte
	Value      uint64
	Height     external.Height
	// SpentHeight is 0 if the output is not spent.
	SpentHeight external.Height
	TxidSuffix  TxidSuffix
	Coinbase    bool
	Unspendable bool
}

// CompareRecords orders records by ID, then by Height.
func CompareRecords(a, b *Record) int {
	if order := bytes.Compare(a.ID[:], b.ID[:]); order != 0 {
		return order
	}
	return cmp.Compare(a.Height, b.Height)
}

// BranchID names a run of consecutive blocks whose records overwrite each other.
type BranchID uint32

// Version is a record as one branch wrote it. Its key is (ID, Height, Branch).
//
// Callbacks receive all versions of one ID in key order, in a slice that they must not retain.
type Version struct {
	Record
	Branch BranchID
}

// Partition is one of Count equal ranges of the first byte of an ID. Count is at most 256.
type Partition struct {
	Index, Count int
}

// GetBounds returns the first byte of the lowest ID in p, and of the lowest ID above p, or 256.
func (p Partition) GetBounds() (start, end int) {
	return 256 * p.Index / p.Count, 256 * (p.Index + 1) / p.Count
}

// Store holds versions and one opaque metadata value. Its methods are called by one goroutine at
// a time. Each write is atomic, and durable on return. A failed checksum wraps errkind.ErrCorrupt.
type Store interface {
	// ReadMetadata returns the metadata of the last Commit, or nil.
	ReadMetadata() ([]byte, error)
	// Commit writes metadata, and records as versions of branch. The records are in strictly
	// ascending order of CompareRecords.
	Commit(branch BranchID, records []*Record, metadata []byte) error
	// Prune deletes each versions[index] in partition for which isObsolete is true.
	Prune(partition Partition, isObsolete func(versions []Version, index int) bool) error
	// NewSnapshot returns the current versions, which later writes do not affect.
	NewSnapshot() Snapshot
	// Close takes effect once every snapshot is released.
	Close() error
}

// Snapshot is an immutable set of versions. It is safe for concurrent use.
type Snapshot interface {
	// ReadOutputs calls visit, in any order, for each ids[index] that has a version.
	ReadOutputs(ids []external.OutputID, visit func(index int, versions []Version)) error
	// ScanTransaction calls visit for each ID that starts with prefix, until visit returns false.
	ScanTransaction(prefix TxidPrefix, visit func(versions []Version) bool) error
	// Release frees the snapshot. Call it exactly once.
	Release()
}
