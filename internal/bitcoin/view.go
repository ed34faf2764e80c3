package bitcoin

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// OutputIDPrefixBytes is the number of txid bytes in an OutputID.
const OutputIDPrefixBytes = 28

// OutputID names an output in one 32-byte word:
//
//	| first 28 bytes of the txid in display order | vout, 4 bytes big-endian |
type OutputID [32]byte

// NewOutputID returns the OutputID of outpoint.
func NewOutputID(outpoint wire.OutPoint) OutputID {
	id := OutputID(ToDisplayOrder(outpoint.Hash))
	binary.BigEndian.PutUint32(id[OutputIDPrefixBytes:], outpoint.Index)
	return id
}

// Status is the state of an output at a pin. The values are part of the contract ABI.
type Status uint8

const (
	// StatusAbsent means that the output never existed on the pinned chain, or left the spent window.
	StatusAbsent Status = iota
	// StatusUnspent means that the output exists and is not spent.
	StatusUnspent
	// StatusRecentlySpent means that pin.height - spent_height < spent_window.
	StatusRecentlySpent
	// StatusUnspendable means an OP_RETURN or oversized script, with pin.height - height < spent_window.
	StatusUnspendable
)

func (s Status) String() string {
	return [...]string{"ABSENT", "UNSPENT", "RECENTLY_SPENT", "UNSPENDABLE"}[s]
}

// Output is the answer to an output query. An absent output is the zero value.
type Output struct {
	ID     OutputID
	Status Status
	// Value is in satoshis.
	Value uint64
	// ScriptHash is the SHA-256 of the output script, in the order that SHA-256 produces.
	ScriptHash [32]byte
	Height     Height
	// Confirmations is pin.height - Height + 1.
	Confirmations uint32
	Coinbase      bool
	// SpentHeight is 0 unless Status is StatusRecentlySpent.
	SpentHeight Height
}

// View answers queries about the chain that ends at one pin. Every answer is a function of the
// pin and the spent window alone. A View is immutable and safe for concurrent use.
//
// A returned error is always a local failure. The caller must stop: it must never turn the
// error into an answer or a revert.
type View interface {
	// Pin returns the header at which the view answers.
	Pin() BlockRef
	// GetOutput compares all 32 bytes of the txid.
	GetOutput(outpoint wire.OutPoint) (Output, error)
	// GetOutputs stores the answer of GetOutput for outpoints[i] in outputs[i]. The slices have equal length.
	GetOutputs(outpoints []wire.OutPoint, outputs []Output) error
	// GetOutputsByID stores the answer for ids[i] in outputs[i]. The slices have equal length.
	GetOutputsByID(ids []OutputID, outputs []Output) error
	// GetConfirmations returns 0 if every output of the transaction is absent.
	GetConfirmations(txid chainhash.Hash) (uint32, error)
	// GetConfirmationsBatch stores the answer of GetConfirmations for txids[i] in counts[i]. The slices have equal length.
	GetConfirmationsBatch(txids []chainhash.Hash, counts []uint32) error
	// GetHeader returns the pinned chain's header at height, or false if height is above the pin.
	GetHeader(height Height) (wire.BlockHeader, bool)
	// ContainsBlock reports whether blockHash is the pin or one of its ancestors.
	ContainsBlock(blockHash chainhash.Hash) bool
	// Release frees the view. Call it exactly once.
	Release()
}

// DiskView is a View whose queries may wait for a disk. Its own methods never affect an answer.
type DiskView interface {
	View
	// ExceedsMemory reports whether part of the outputs is only on disk.
	ExceedsMemory() bool
	// EnableCacheFill lets later queries add their outputs to the cache of execution. It must not run beside a query.
	EnableCacheFill()
	// StartOutputReads starts the disk reads that a query of ids needs. wait is nil if there are none.
	// Otherwise it blocks until they are complete, and may be called until Release.
	StartOutputReads(ids []OutputID) (wait func())
	// StartConfirmationReads is StartOutputReads for GetConfirmationsBatch.
	StartConfirmationReads(txids []chainhash.Hash) (wait func())
}
