// Package quorumtest provides a validator set whose signatures cost nanoseconds and are insecure.
package quorumtest

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// NewSet returns a set of size validators and their signers.
func NewSet(size int) (*quorum.Set, []*quorum.Signer) {
	return quorum.NewSetWithScheme(size, Scheme{}, Scheme{}.Sign)
}

// Scheme signs with a 64-bit hash of the message and the signer, and aggregates by addition.
type Scheme struct{}

func computeTag(checksum uint32, signer quorum.ValidatorIndex) uint64 {
	return rand.NewPCG(uint64(checksum), uint64(signer)).Uint64()
}

// Sign returns the signature of signer on message.
func (Scheme) Sign(signer quorum.ValidatorIndex, message []byte) (signature quorum.Signature) {
	binary.BigEndian.PutUint64(signature[:], computeTag(crc32.ChecksumIEEE(message), signer))
	return signature
}

// IsWellFormed implements quorum.Scheme.
func (Scheme) IsWellFormed(*quorum.Signature) bool { return true }

// Aggregate implements quorum.Scheme.
func (Scheme) Aggregate(signatures []*quorum.Signature) (aggregate quorum.CompressedSignature) {
	var sum uint64
	for _, signature := range signatures {
		sum += binary.BigEndian.Uint64(signature[:])
	}
	binary.BigEndian.PutUint64(aggregate[:], sum)
	return aggregate
}

// Verify implements quorum.Scheme.
func (Scheme) Verify(message []byte, aggregate quorum.CompressedSignature, signers []quorum.ValidatorIndex) bool {
	checksum := crc32.ChecksumIEEE(message)
	var sum uint64
	for _, signer := range signers {
		sum += computeTag(checksum, signer)
	}
	return sum == binary.BigEndian.Uint64(aggregate[:])
}
