package interpreter

import (
	"bytes"
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/keccak"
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
func (c *hashCache) computeHash(preimage []byte) *common.Hash {
	hash := &c.uncachedHash
	if len(preimage) > 0 && len(preimage) <= maxCachedPreimageBytes {
		cached := &c.entries[maphash.Bytes(hashIndexSeed, preimage)%cachedHashCount]
		if hash = &cached.hash; bytes.Equal(cached.preimage[:cached.preimageBytes], preimage) {
			return hash
		}
		cached.preimageBytes = copy(cached.preimage[:], preimage)
	}
	*hash = keccak.ComputeHash(preimage)
	return hash
}
