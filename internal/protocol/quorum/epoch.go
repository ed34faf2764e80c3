package quorum

import "crypto/sha256"

// HashMembers returns the Set.Hash of a set of members.
func HashMembers(members []Member) (hash [32]byte) {
	hasher := sha256.New()
	for _, member := range members {
		hasher.Write(member.PublicKey[:])
	}
	hasher.Sum(hash[:0])
	return hash
}

// NewNextSet returns the set of members for the epoch after that of s, with the same kind of scheme.
func (s *Set) NewNextSet(members []Member) (*Set, error) {
	if s.indexByKey != nil {
		return NewSet(s.genesisHash, s.epoch+1, members)
	}
	next, _ := NewSetWithScheme(len(members), s.scheme, nil)
	next.epoch, next.hash = s.epoch+1, HashMembers(members)
	return next, nil
}

// NewSchemeSigners returns a signer that calls sign for each member of a set that does not use BLS.
func (s *Set) NewSchemeSigners(sign func(signer ValidatorIndex, message []byte) Signature) (signers []*Signer) {
	for index := range ValidatorIndex(s.size) {
		signers = append(signers, &Signer{set: s, index: index, signMessage: func(message []byte) Signature { return sign(index, message) }})
	}
	return signers
}
