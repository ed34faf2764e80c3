package chainstore

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

// bloomCacheLength covers the contracts and event signatures that recur in a block.
const bloomCacheLength = 128

var bloomCacheSeed = maphash.MakeSeed()

// BloomHasher computes the Bloom filters of logs, and does not hash a recent key again. The zero value is ready.
type BloomHasher struct {
	hasher crypto.KeccakState
	recent [bloomCacheLength]struct {
		keyBytes uint8
		key      common.Hash
		digest   [6]byte
	}
}

// addKey takes an address or a topic.
func (h *BloomHasher) addKey(bloom *types.Bloom, key []byte) {
	cached := &h.recent[maphash.Bytes(bloomCacheSeed, key)%bloomCacheLength]
	if string(cached.key[:cached.keyBytes]) != string(key) {
		if h.hasher == nil {
			h.hasher = crypto.NewKeccakState()
		}
		cached.keyBytes = uint8(copy(cached.key[:], key))
		h.hasher.Reset()
		_, _ = h.hasher.Write(key) // Neither call fails.
		_, _ = h.hasher.Read(cached.digest[:])
	}
	for offset := 0; offset < len(cached.digest); offset += 2 {
		bitIndex := binary.BigEndian.Uint16(cached.digest[offset:]) % types.BloomBitLength
		bloom[types.BloomByteLength-1-bitIndex/8] |= 1 << (bitIndex % 8)
	}
}

// AddLog adds the address and the topics of log to bloom.
func (h *BloomHasher) AddLog(bloom *types.Bloom, log *types.Log) {
	h.addKey(bloom, log.Address[:])
	for index := range log.Topics {
		h.addKey(bloom, log.Topics[index][:])
	}
}
