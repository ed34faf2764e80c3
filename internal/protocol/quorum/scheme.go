package quorum

import blst "github.com/supranational/blst/bindings/go"

// Scheme is an aggregate signature scheme over the keys of one set. A node always uses BLS;
// simulations substitute a cheaper scheme. Implementations are safe for concurrent use.
type Scheme interface {
	// IsWellFormed reports whether signature may be passed to Aggregate.
	IsWellFormed(signature *Signature) bool
	// Aggregate combines signatures without verifying them.
	Aggregate(signatures []*Signature) CompressedSignature
	// Verify reports whether aggregate combines the signatures of exactly signers on message.
	Verify(message []byte, aggregate CompressedSignature, signers []ValidatorIndex) bool
}

// blsScheme holds the public keys by validator index.
type blsScheme []*blst.P2Affine

func (blsScheme) IsWellFormed(signature *Signature) bool {
	return new(blst.P1Affine).Deserialize(signature[:]) != nil
}

func (blsScheme) Aggregate(signatures []*Signature) CompressedSignature {
	var sum blst.P1Aggregate
	for _, signature := range signatures {
		sum.Add(new(blst.P1Affine).Deserialize(signature[:]), false)
	}
	return CompressedSignature(sum.ToAffine().Compress())
}

// Verify includes the subgroup check of aggregate.
func (s blsScheme) Verify(message []byte, aggregate CompressedSignature, signers []ValidatorIndex) bool {
	point := new(blst.P1Affine).Uncompress(aggregate[:])
	if point == nil {
		return false
	}
	keys := make([]*blst.P2Affine, len(signers))
	for position, signer := range signers {
		keys[position] = s[signer]
	}
	return point.FastAggregateVerify(true, keys, message, signatureSuite)
}

func (k SecretKey) signMessage(message []byte) Signature {
	return Signature(new(blst.P1Affine).Sign(k.scalar, message, signatureSuite).Serialize())
}
