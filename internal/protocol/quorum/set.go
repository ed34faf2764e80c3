// Package quorum implements the validator set, BLS votes and certificates.
//
// Validators have equal weight. Every signature covers a domain tag, the genesis hash and the
// epoch, so it is valid for one purpose on one network only.
package quorum

import (
	"encoding/binary"
	"fmt"
)

// MaxValidators bounds the set, and with it the signer bitmap of a certificate.
const MaxValidators = 1024

// ValidatorIndex is a validator's position in the set.
type ValidatorIndex uint16

// Epoch numbers validator sets. The genesis set is epoch 0.
type Epoch uint32

// Statement is what validators sign.
type Statement struct {
	// Domain is a constant that names the kind of statement. It contains no zero byte.
	Domain string
	Body   []byte
}

// Set is the immutable validator set of one epoch.
type Set struct {
	genesisHash [32]byte
	epoch       Epoch
	size        int
	scheme      Scheme
	indexByKey  map[PublicKey]ValidatorIndex
	hash        [32]byte
}

// NewSet verifies every member's proof of possession and returns the set.
func NewSet(genesisHash [32]byte, epoch Epoch, members []Member) (*Set, error) {
	if len(members) == 0 || len(members) > MaxValidators {
		return nil, fmt.Errorf("validator count %d is outside 1..%d", len(members), MaxValidators)
	}
	set := &Set{genesisHash: genesisHash, epoch: epoch, size: len(members), indexByKey: make(map[PublicKey]ValidatorIndex)}
	var keys blsScheme
	for index, member := range members {
		key, err := member.decodeVerifiedKey()
		if err != nil {
			return nil, fmt.Errorf("validator %d: %w", index, err)
		}
		if first, exists := set.indexByKey[member.PublicKey]; exists {
			return nil, fmt.Errorf("validators %d and %d have the same bls_public_key", first, index)
		}
		set.indexByKey[member.PublicKey] = ValidatorIndex(index)
		keys = append(keys, key)
	}
	set.hash = HashMembers(members)
	set.scheme = keys
	return set, nil
}

// NewSetWithScheme returns a set of size validators at epoch 0 that uses scheme instead of BLS, and
// the signer of each, which calls sign.
func NewSetWithScheme(size int, scheme Scheme, sign func(signer ValidatorIndex, message []byte) Signature) (*Set, []*Signer) {
	set := &Set{size: size, scheme: scheme}
	return set, set.NewSchemeSigners(sign)
}

// Size returns n, the number of validators.
func (s *Set) Size() int { return s.size }

// Epoch returns the epoch of the set.
func (s *Set) Epoch() Epoch { return s.epoch }

// Hash returns the SHA-256 of the public keys in index order.
func (s *Set) Hash() [32]byte { return s.hash }

// MaxFaulty returns f, the number of faulty validators that the set tolerates.
func (s *Set) MaxFaulty() int { return ComputeMaxFaulty(s.Size()) }

// ComputeMaxFaulty returns Set.MaxFaulty for a set of size validators.
func ComputeMaxFaulty(size int) int { return (size - 1) / 3 }

// WeakQuorum returns f+1: any group of this size contains an honest validator.
func (s *Set) WeakQuorum() int { return s.MaxFaulty() + 1 }

// Quorum returns q: any two groups of this size share an honest validator.
// It equals 2f+1 only when n = 3f+1.
func (s *Set) Quorum() int { return ComputeQuorum(s.Size()) }

// ComputeQuorum returns Set.Quorum for a set of size validators.
func ComputeQuorum(size int) int { return (size+ComputeMaxFaulty(size))/2 + 1 }

// encodeMessage returns the signed bytes:
//
//	| domain | 0x00 | genesis hash, 32 | epoch, 4 big-endian | body |
func (s *Set) encodeMessage(statement Statement) []byte {
	message := append([]byte(statement.Domain), 0)
	message = append(message, s.genesisHash[:]...)
	message = binary.BigEndian.AppendUint32(message, uint32(s.epoch))
	return append(message, statement.Body...)
}

// VerifyVote reports whether signer is a member of s and signed statement. It costs one pairing check.
func (s *Set) VerifyVote(statement Statement, signer ValidatorIndex, signature Signature) bool {
	return int(signer) < s.Size() && s.scheme.IsWellFormed(&signature) && s.verifySignature(s.encodeMessage(statement), signer, &signature)
}

func (s *Set) verifySignature(message []byte, signer ValidatorIndex, signature *Signature) bool {
	return s.scheme.Verify(message, s.scheme.Aggregate([]*Signature{signature}), []ValidatorIndex{signer})
}

// Signer signs statements as one member of a set.
type Signer struct {
	set         *Set
	index       ValidatorIndex
	signMessage func(message []byte) Signature
}

// NewSigner returns the signer for key, which must belong to a member of s.
func (s *Set) NewSigner(key SecretKey) (*Signer, error) {
	index, isMember := s.indexByKey[key.Member().PublicKey]
	if !isMember {
		return nil, fmt.Errorf("the validator key is not in the validator set of epoch %d", s.epoch)
	}
	return &Signer{set: s, index: index, signMessage: key.signMessage}, nil
}

// Index returns the signer's position in the set.
func (s *Signer) Index() ValidatorIndex { return s.index }

// Sign returns the signer's vote for statement.
func (s *Signer) Sign(statement Statement) Signature {
	return s.signMessage(s.set.encodeMessage(statement))
}

// SignCompressed is Sign in the encoding of a certificate, which is unique for each signer and statement.
func (s *Signer) SignCompressed(statement Statement) CompressedSignature {
	return s.set.scheme.Aggregate([]*Signature{new(s.Sign(statement))})
}

// VerifyCompressed is VerifyVote for a result of SignCompressed.
func (s *Set) VerifyCompressed(statement Statement, signer ValidatorIndex, signature CompressedSignature) bool {
	return int(signer) < s.Size() && s.scheme.Verify(s.encodeMessage(statement), signature, []ValidatorIndex{signer})
}
