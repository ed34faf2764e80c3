package merkle

import (
	"crypto/sha256"
	"hash"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// Hasher reuses one SHA-256 state, which sha256.Sum256 allocates at each call in a build with profile-guided
// optimization. It is not safe for concurrent use.
type Hasher struct {
	state  hash.Hash
	buffer [2 * chainhash.HashSize]byte
}

// NewHasher returns a Hasher.
func NewHasher() *Hasher { return &Hasher{state: sha256.New()} }

// HashOnce is sha256.Sum256.
func (h *Hasher) HashOnce(data []byte) [sha256.Size]byte {
	return [sha256.Size]byte(h.hashToBuffer(data))
}

// HashTwice is chainhash.DoubleHashH.
func (h *Hasher) HashTwice(data []byte) chainhash.Hash {
	return chainhash.Hash(h.hashToBuffer(h.hashToBuffer(data)))
}

func (h *Hasher) hashToBuffer(data []byte) []byte {
	h.state.Reset()
	h.state.Write(data)
	return h.state.Sum(h.buffer[:0])
}

// hashPair is blockchain.HashMerkleBranches without its allocations.
func (h *Hasher) hashPair(left, right *chainhash.Hash) chainhash.Hash {
	return h.HashTwice(append(append(h.buffer[:0], left[:]...), right[:]...))
}
