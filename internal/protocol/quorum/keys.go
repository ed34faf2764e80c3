package quorum

import (
	"errors"

	"github.com/ethereum/go-ethereum/common/hexutil"
	blst "github.com/supranational/blst/bindings/go"
)

// Ciphersuites of the IETF BLS signature draft: minimal signature size, proof of possession.
var (
	signatureSuite  = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionSuite = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// Signature is one validator's signature as an uncompressed G1 point. Votes use this form
// because decompression costs ten times more than aggregation.
type Signature [96]byte

// CompressedSignature is a compressed G1 point.
type CompressedSignature [48]byte

// MarshalText encodes s as 0x-prefixed hex.
func (s CompressedSignature) MarshalText() ([]byte, error) { return hexutil.Bytes(s[:]).MarshalText() }

// UnmarshalText decodes 0x-prefixed hex.
func (s *CompressedSignature) UnmarshalText(text []byte) error {
	return hexutil.UnmarshalFixedText("BLS signature", text, s[:])
}

// PublicKey is a compressed G2 point.
type PublicKey [96]byte

// MarshalText encodes k as 0x-prefixed hex.
func (k PublicKey) MarshalText() ([]byte, error) { return hexutil.Bytes(k[:]).MarshalText() }

// UnmarshalText decodes 0x-prefixed hex.
func (k *PublicKey) UnmarshalText(text []byte) error {
	return hexutil.UnmarshalFixedText("BLS public key", text, k[:])
}

// Member is a public key with the proof of possession that excludes rogue-key aggregation.
type Member struct {
	PublicKey       PublicKey           `json:"bls_public_key"`
	PossessionProof CompressedSignature `json:"bls_possession_proof"`
}

// VerifyPossession checks that the public key is valid, and that the proof matches it.
func (m Member) VerifyPossession() error {
	_, err := m.decodeVerifiedKey()
	return err
}

func (m Member) decodeVerifiedKey() (*blst.P2Affine, error) {
	key := new(blst.P2Affine).Uncompress(m.PublicKey[:])
	if key == nil || !key.KeyValidate() {
		return nil, errors.New("bls_public_key is not a valid G2 point")
	}
	proof := new(blst.P1Affine).Uncompress(m.PossessionProof[:])
	if proof == nil || !proof.Verify(true, key, false, m.PublicKey[:], possessionSuite) {
		return nil, errors.New("bls_possession_proof does not match bls_public_key")
	}
	return key, nil
}

// SecretKey is a BLS signing key.
type SecretKey struct {
	scalar *blst.SecretKey
}

// DeriveSecretKey returns the key that seed determines.
func DeriveSecretKey(seed [32]byte) SecretKey {
	return SecretKey{scalar: blst.KeyGen(seed[:])}
}

// Member returns the public key of k and its proof of possession.
func (k SecretKey) Member() Member {
	publicKey := new(blst.P2Affine).From(k.scalar).Compress()
	proof := new(blst.P1Affine).Sign(k.scalar, publicKey, possessionSuite)
	return Member{PublicKey: PublicKey(publicKey), PossessionProof: CompressedSignature(proof.Compress())}
}
