// Package leadership is the policy that says who leads a term, and when to complain about that
// leader. It is deterministic and signs no vote, so it can affect only liveness.
package leadership

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/pinchain/pinchain/internal/quorum"
)

// Term numbers the periods with one leader, from 1.
type Term uint32

// Seed is a leader's signature of its term. The compressed encoding of a BLS signature is unique,
// so the leader has no choice of seeds.
type Seed = quorum.CompressedSignature

func (t Term) buildStatement() quorum.Statement {
	return quorum.Statement{Domain: "pinchain/leader-seed", Body: binary.BigEndian.AppendUint32(nil, uint32(t))}
}

// SignSeed returns the seed that signer publishes as the leader of term.
func SignSeed(signer *quorum.Signer, term Term) Seed {
	return signer.SignCompressed(term.buildStatement())
}

// VerifySeed costs one pairing check.
func VerifySeed(set *quorum.Set, leader quorum.ValidatorIndex, term Term, seed Seed) bool {
	return set.VerifyCompressed(term.buildStatement(), leader, seed)
}

// Succession is the order of leaders from one term on. The seed of a later term replaces it.
type Succession struct {
	FirstTerm Term
	order     []quorum.ValidatorIndex
}

// NewSuccession returns the order that starts with leader in term. The other validators follow,
// sorted by SHA-256(seed, index as 2 big-endian bytes).
func NewSuccession(validatorCount int, term Term, leader quorum.ValidatorIndex, seed []byte) Succession {
	order, keys := make([]quorum.ValidatorIndex, validatorCount), make([][sha256.Size]byte, validatorCount)
	for index := range quorum.ValidatorIndex(validatorCount) {
		order[index] = index
		if index != leader {
			keys[index] = sha256.Sum256(binary.BigEndian.AppendUint16(slices.Clip(seed), uint16(index)))
		}
	}
	slices.SortFunc(order, func(a, b quorum.ValidatorIndex) int { return slices.Compare(keys[a][:], keys[b][:]) })
	return Succession{term, order}
}

// GetLeader requires that term is at least s.FirstTerm.
func (s Succession) GetLeader(term Term) quorum.ValidatorIndex {
	return s.order[int(term-s.FirstTerm)%len(s.order)]
}

// ListLeaders returns every validator once, from the leader of term on.
func (s Succession) ListLeaders(term Term) []quorum.ValidatorIndex {
	offset := int(term-s.FirstTerm) % len(s.order)
	return slices.Concat(s.order[offset:], s.order[:offset])
}
