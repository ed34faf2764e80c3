// Package keccakcache memoizes the Keccak-256 hashes of short inputs. Solidity hashes a mapping's key for each
// access, and the logs of a block repeat a few addresses and topics.
package keccakcache

import (
	"bytes"
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	// maxInputBytes covers a mapping's key and slot.
	maxInputBytes = 64
	entryCount    = 128
)

var indexSeed = maphash.MakeSeed()

// Cache is a direct-mapped cache. The zero value is empty. It is not safe for concurrent use.
type Cache struct {
	hasher       crypto.KeccakState
	uncachedHash common.Hash
	entries      [entryCount]entry
}

type entry struct {
	// inputBytes is zero in an unused entry.
	inputBytes int
	input      [maxInputBytes]byte
	hash       common.Hash
}

// ComputeHash returns the Keccak-256 hash of input, which is valid until the next call.
func (c *Cache) ComputeHash(input []byte) *common.Hash {
	hash := &c.uncachedHash
	if len(input) > 0 && len(input) <= maxInputBytes {
		cached := &c.entries[maphash.Bytes(indexSeed, input)%entryCount]
		if hash = &cached.hash; bytes.Equal(cached.input[:cached.inputBytes], input) {
			return hash
		}
		cached.inputBytes = copy(cached.input[:], input)
	}
	if c.hasher == nil {
		c.hasher = crypto.NewKeccakState()
	}
	c.hasher.Reset()
	_, _ = c.hasher.Write(input) // Neither call fails.
	_, _ = c.hasher.Read(hash[:])
	return hash
}
