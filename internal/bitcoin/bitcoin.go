// Package bitcoin defines the types that describe the external proof-of-work chain, and View,
// the only way for execution to read it.
//
// Go code holds hashes as chainhash.Hash, in wire order. Every API (ABI, JSON, command line)
// uses display order, which is the reverse; ToDisplayOrder and FromDisplayOrder convert.
package bitcoin

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// Height is the height of an external block.
type Height uint32

// BlockRef identifies an external header and its position in the fork choice.
type BlockRef struct {
	Hash   chainhash.Hash
	Height Height
	// Work is the cumulative work from the external genesis block, inclusive. It is never mutated.
	Work *big.Int
}

// IsSuccessorOf reports whether both the height and the work of b exceed those of pin.
func (b BlockRef) IsSuccessorOf(pin BlockRef) bool {
	return b.Height > pin.Height && b.Work.Cmp(pin.Work) > 0
}

// Equal reports whether all fields of b and other are equal.
func (b BlockRef) Equal(other BlockRef) bool {
	return b.Hash == other.Hash && b.Height == other.Height && b.Work.Cmp(other.Work) == 0
}

// CountConfirmations returns the confirmations that the ancestor at height has when b is the pin.
func (b BlockRef) CountConfirmations(height Height) uint32 {
	return uint32(b.Height-height) + 1
}

func (b BlockRef) String() string {
	return fmt.Sprintf("%d:%s", b.Height, b.Hash)
}

// ToDisplayOrder returns hash in the byte order that block explorers show.
func ToDisplayOrder(hash chainhash.Hash) [32]byte {
	slices.Reverse(hash[:])
	return hash
}

// FromDisplayOrder is the inverse of ToDisplayOrder.
func FromDisplayOrder(word [32]byte) chainhash.Hash {
	slices.Reverse(word[:])
	return word
}
