// Package leadership is the policy that says who leads a term, and when to complain about that
// leader. It is deterministic and signs no vote, so it can affect only liveness.
package leadership

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Term numbers the periods with one leader, from 1.
type Term uint32

// Seed determines the order of the leaders from Term on. Signature is that of Leader on Term, and its
// encoding is unique, so the leader has no choice of seeds. A seed of term 0 has no leader and no signature.
type Seed struct {
	Term      Term
	Leader    quorum.ValidatorIndex
	Signature quorum.CompressedSignature
}

func (t Term) buildStatement() quorum.Statement {
	return quorum.Statement{Domain: "pinchain/leader-seed", Body: binary.BigEndian.AppendUint32(nil, uint32(t))}
}

// SignSeed returns the seed that signer publishes as the leader of term.
func SignSeed(signer *quorum.Signer, term Term) Seed {
	return Seed{term, signer.Index(), signer.SignCompressed(term.buildStatement())}
}

// Verify costs one pairing check.
func (s Seed) Verify(set *quorum.Set) bool {
	return set.VerifyCompressed(s.Term.buildStatement(), s.Leader, s.Signature)
}

// Succession is the order of leaders from one term on. The seed of a later term replaces it.
type Succession struct {
	Seed  Seed
	order []quorum.ValidatorIndex
}

// NewSuccession returns the order that starts with the leader of seed. The other validators follow,
// sorted by SHA-256(genesis hash, signature, index as 2 big-endian bytes), except that the failed leaders of history go last.
func NewSuccession(validatorCount int, genesisHash [32]byte, seed Seed, history History) Succession {
	order, keys := make([]quorum.ValidatorIndex, validatorCount), make([][sha256.Size]byte, validatorCount)
	for index := range quorum.ValidatorIndex(validatorCount) {
		order[index] = index
		if index != seed.Leader || seed.Term == 0 {
			keys[index] = sha256.Sum256(binary.BigEndian.AppendUint16(slices.Concat(genesisHash[:], seed.Signature[:]), uint16(index)))
		}
	}
	failed := history.listFailedLeaders()
	slices.SortFunc(order, func(a, b quorum.ValidatorIndex) int {
		return cmp.Or(cmp.Compare(slices.Index(failed, a), slices.Index(failed, b)), slices.Compare(keys[a][:], keys[b][:]))
	})
	return Succession{seed, order}
}

// GetLeader requires that term is at least s.Seed.Term.
func (s Succession) GetLeader(term Term) quorum.ValidatorIndex {
	return s.order[int(term-s.Seed.Term)%len(s.order)]
}

// ListLeaders returns every validator once, from the leader of term on.
func (s Succession) ListLeaders(term Term) []quorum.ValidatorIndex {
	offset := int(term-s.Seed.Term) % len(s.order)
	return slices.Concat(s.order[offset:], s.order[:offset])
}
