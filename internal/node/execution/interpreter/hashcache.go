package interpreter

import (
	"bytes"
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// maxCachedPreimageBytes covers a mapping's key and slot.
	maxCachedPreimageBytes = 64
	cachedHashCount        = 128
)

var hashIndexSeed = maphash.MakeSeed()

// hashCache memoizes the Keccak-256 hashes of short inputs, because Solidity hashes a mapping's key for each access.
// It is direct-mapped. The zero value is empty.
type hashCache struct {
	uncachedHash common.Hash
	entries      [cachedHashCount]cachedHash
}

type cachedHash struct {
	// preimageBytes is zero in an unused entry.
	preimageBytes int
	preimage      [maxCachedPreimageBytes]byte
	hash          common.Hash
}

// computeHash returns the hash of preimage, which is valid until the next call.
func (f *frame) computeHash(preimage []byte) *common.Hash {
	hash := &f.hashes.uncachedHash
	if len(preimage) > 0 && len(preimage) <= maxCachedPreimageBytes {
		cached := &f.hashes.entries[maphash.Bytes(hashIndexSeed, preimage)%cachedHashCount]
		if hash = &cached.hash; bytes.Equal(cached.preimage[:cached.preimageBytes], preimage) && !f.lookahead.isNextKey(f.input, preimage) {
			return hash
		}
		cached.preimageBytes = copy(cached.preimage[:], preimage)
	}
	var nextSlots []common.Hash
	if *hash, nextSlots = f.lookahead.computeHash(f.input, preimage); len(nextSlots) > 1 {
		f.overlay.PrefetchSlots(&f.address, nextSlots)
	}
	return hash
}
