// Package recordstore defines the persistent base of the output index: a sorted, multi-version
// map from output ids to records. A Store knows nothing about blocks, pins or expiry.
package recordstore

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// TxidPrefix is the part of a txid that all OutputIDs of the transaction share.
type TxidPrefix [bitcoin.OutputIDPrefixBytes]byte

// TxidSuffix is the rest of a txid in display order.
type TxidSuffix [32 - bitcoin.OutputIDPrefixBytes]byte

// Record describes one creation of an output, and its spend. Only a repeated txid gives one ID
// several heights.
type Record struct {
	ID         bitcoin.OutputID
	ScriptHash [32]byte
	Value      uint64
	Height     bitcoin.Height
	// SpentHeight is 0 if the output is not spent.
	SpentHeight bitcoin.Height
	TxidSuffix  TxidSuffix
	Coinbase    bool
	Unspendable bool
	// HasSummary is set in every record of a transaction that has a summary record.
	HasSummary bool
}

const (
	flagCoinbase = 1 << iota
	flagUnspendable
	flagHasSummary

	// FlagMask has the bits that EncodeFlags can set.
	FlagMask = flagCoinbase | flagUnspendable | flagHasSummary
)

// EncodeFlags returns the stored form of the boolean fields.
func (r *Record) EncodeFlags() byte {
	var flags byte
	if r.Coinbase {
		flags |= flagCoinbase
	}
	if r.Unspendable {
		flags |= flagUnspendable
	}
	if r.HasSummary {
		flags |= flagHasSummary
	}
	return flags
}

// DecodeFlags is the inverse of EncodeFlags.
func (r *Record) DecodeFlags(flags byte) {
	r.Coinbase, r.Unspendable, r.HasSummary = flags&flagCoinbase != 0, flags&flagUnspendable != 0, flags&flagHasSummary != 0
}

// CompareIDs orders ids bytewise.
func CompareIDs(a, b *bitcoin.OutputID) int {
	for offset := 0; offset < len(a); offset += 8 {
		if wordA, wordB := binary.BigEndian.Uint64(a[offset:]), binary.BigEndian.Uint64(b[offset:]); wordA != wordB {
			if wordA < wordB {
				return -1
			}
			return 1
		}
	}
	return 0
}

// CompareRecords orders records by ID, then by Height.
func CompareRecords(a, b *Record) int {
	if order := CompareIDs(&a.ID, &b.ID); order != 0 {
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

// IDRange is the ids from First to Last, inclusive.
type IDRange struct {
	First, Last bitcoin.OutputID
}

// NewPrefixRange returns the ids that start with prefix.
func NewPrefixRange(prefix []byte) IDRange {
	var ids IDRange
	for offset := 0; offset < len(ids.Last); offset += 8 {
		binary.BigEndian.PutUint64(ids.Last[offset:], math.MaxUint64)
	}
	copy(ids.First[:], prefix)
	copy(ids.Last[:], prefix)
	return ids
}

// ObsoletePredicate reports whether versions[index] may be deleted. Calls may be concurrent.
type ObsoletePredicate func(versions []Version, index int) bool

// Store holds versions and one opaque metadata value. Its methods are called by one goroutine at
// a time. Each write is atomic, and durable on return. A failed checksum wraps errkind.ErrCorrupt.
type Store interface {
	// ReadMetadata returns the metadata of the last Commit, or nil.
	ReadMetadata() ([]byte, error)
	// Commit writes metadata, and records as versions of branch. The records are in strictly
	// ascending order of CompareRecords.
	Commit(branch BranchID, records []*Record, metadata []byte) error
	// ScheduleCompactions returns the number of compactions that the last Commit made due. Each covers
	// the next range of a rotation over all ids. isCatchingUp asks for fewer writes at the cost of space.
	ScheduleCompactions(isCatchingUp bool) int
	// Compact runs count of the due compactions, which delete the obsolete versions in their ranges.
	Compact(count int, isObsolete ObsoletePredicate) error
	// NewSnapshot returns the current versions, which later writes do not affect.
	NewSnapshot() Snapshot
	// Close leaves existing snapshots valid.
	Close() error
}

// Snapshot is an immutable set of versions. It is safe for concurrent use.
type Snapshot interface {
	// ReadOutputs calls visit, in any order, for each ids[index] that has a version.
	ReadOutputs(ids []bitcoin.OutputID, visit func(index int, versions []Version)) error
	// ScanRange calls visit for each ID in ids, in ascending order, until visit returns false.
	ScanRange(ids IDRange, visit func(versions []Version) bool) error
	// Release frees the snapshot. Call it exactly once.
	Release()
}

// DiskSnapshot is a Snapshot whose disk reads can be started ahead of ReadOutputs.
type DiskSnapshot interface {
	// ExceedsMemory reports whether part of the versions is only on disk.
	ExceedsMemory() bool
	// StartReads is bitcoin.DiskView.StartOutputReads.
	StartReads(ids []bitcoin.OutputID) (wait func())
}
