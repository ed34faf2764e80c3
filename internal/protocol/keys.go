package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/btcsuite/btcd/btcec/v2"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// ValidatorKeys holds the private keys of one validator.
type ValidatorKeys struct {
	// BLS signs pin attestations and checkpoint votes.
	BLS quorum.SecretKey
	// Identity authenticates connections between validators.
	Identity ed25519.PrivateKey
	// Anchor controls the external coins that pay for anchors.
	Anchor *btcec.PrivateKey
}

// DeriveValidatorKeys returns the keys that a uniformly random seed determines.
func DeriveValidatorKeys(seed [32]byte) ValidatorKeys {
	deriveSeed := func(purpose string) []byte {
		derived := sha256.Sum256(append([]byte("pinchain/key/"+purpose+"\x00"), seed[:]...))
		return derived[:]
	}
	anchorKey, _ := btcec.PrivKeyFromBytes(deriveSeed("anchor"))
	return ValidatorKeys{
		BLS:      quorum.DeriveSecretKey([32]byte(deriveSeed("bls"))),
		Identity: ed25519.NewKeyFromSeed(deriveSeed("identity")),
		Anchor:   anchorKey,
	}
}

// Validator returns the genesis entry for k.
func (k ValidatorKeys) Validator() Validator {
	return Validator{Member: k.BLS.Member(), IdentityKey: []byte(k.Identity[ed25519.SeedSize:])}
}
