package quorum

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// Certificate is the aggregate of several validators' signatures on one statement.
type Certificate struct {
	// Signers has bit i%8 of byte i/8 set for validator i. Its length is Set.BitmapBytes.
	Signers   hexutil.Bytes       `json:"signers"`
	Signature CompressedSignature `json:"signature"`
}

// ListSigners returns the signers in ascending order.
func (c Certificate) ListSigners() []ValidatorIndex {
	var signers []ValidatorIndex
	for index := range min(8*len(c.Signers), MaxValidators) {
		if c.Signers[index/8]&(1<<(index%8)) != 0 {
			signers = append(signers, ValidatorIndex(index))
		}
	}
	return signers
}

// BitmapBytes returns the length of Certificate.Signers for this set.
func (s *Set) BitmapBytes() int { return (s.Size() + 7) / 8 }

// VerifyCertificate checks that at least threshold members signed statement. It costs one
// pairing check. Every error wraps errkind.ErrInvalid.
func (s *Set) VerifyCertificate(statement Statement, certificate Certificate, threshold int) error {
	if len(certificate.Signers) != s.BitmapBytes() {
		return errkind.Invalidf("signer bitmap has %d bytes, expected %d", len(certificate.Signers), s.BitmapBytes())
	}
	signers := certificate.ListSigners()
	if len(signers) < max(threshold, 1) {
		return errkind.Invalidf("certificate has %d signers, expected at least %d", len(signers), threshold)
	}
	if last := signers[len(signers)-1]; int(last) >= s.Size() {
		return errkind.Invalidf("signer index %d is outside the set of %d validators", last, s.Size())
	}
	if !s.scheme.Verify(s.encodeMessage(statement), certificate.Signature, signers) {
		return errkind.Invalidf("aggregate signature does not match the %s statement", statement.Domain)
	}
	return nil
}
