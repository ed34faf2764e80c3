// Package lthash implements LtHash, the homomorphic set hash of Bellare and Micciancio, with 1,024
// lanes of 16 bits.
//
// The hash of a set is the lane-wise sum, modulo 2^16, of the expansions of its elements. An
// expansion is the AES-256-CTR keystream, with a zero IV, whose key is the element's SHA-256. Lanes
// are little-endian. Collision resistance holds for sets only: 2^16 copies of an element sum to zero.
package lthash

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
)

// Size is the length of a Sum in bytes.
const Size = 2048

// Sum is the hash of a set, or the difference between two such hashes. Zero is the empty set.
type Sum [Size]byte

// Add adds other to s in each lane.
func (s *Sum) Add(other *Sum) { addLanes(s, other) }

// Subtract subtracts other from s in each lane.
func (s *Sum) Subtract(other *Sum) { subtractLanes(s, other) }

// ComputeDigest returns the SHA-256 of s.
func (s *Sum) ComputeDigest() [sha256.Size]byte { return sha256.Sum256(s[:]) }

// Accumulator updates a Sum. It is not safe for concurrent use.
type Accumulator struct {
	Sum       Sum
	expansion Sum
}

// InsertElement adds an element that the set does not contain.
func (a *Accumulator) InsertElement(element []byte) { a.Sum.Add(a.expandElement(element)) }

// RemoveElement removes an element that the set contains.
func (a *Accumulator) RemoveElement(element []byte) { a.Sum.Subtract(a.expandElement(element)) }

func (a *Accumulator) expandElement(element []byte) *Sum {
	key := sha256.Sum256(element)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // 32 bytes is a valid key size
	}
	a.expansion = Sum{}
	cipher.NewCTR(block, a.expansion[:aes.BlockSize]).XORKeyStream(a.expansion[:], a.expansion[:])
	return &a.expansion
}
