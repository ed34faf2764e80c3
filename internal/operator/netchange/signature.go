package netchange

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Signature is one operator's approval of a change.
type Signature struct {
	ChangeHash common.Hash `json:"change_hash"`
	// Name serves only messages. PublicKey identifies the signer.
	Name      string           `json:"name"`
	PublicKey quorum.PublicKey `json:"bls_public_key"`
	// Signature is a quorum.Signature.
	Signature hexutil.Bytes `json:"signature"`
}

// SignChange signs change with the node's key. Unless waiver is forced, it fails as Readiness.CheckQuorum does.
func (o *Operator) SignChange(ctx context.Context, change *protocol.NetworkChange, waiver Waiver) (Signature, error) {
	readiness, err := o.ProbeValidators(ctx, change, waiver)
	if err == nil && !waiver.IsForced {
		err = readiness.CheckQuorum()
	}
	if err != nil {
		return Signature{}, err
	}
	signer, err := o.loadSigner()
	if err != nil {
		return Signature{}, err
	}
	self, signature := o.Validators[signer.Index()], signer.Sign(change.Statement())
	return Signature{ChangeHash: change.Hash(), Name: self.Name, PublicKey: self.PublicKey, Signature: signature[:]}, nil
}

// combineSignatures counts a signer once. Every error wraps errkind.ErrInvalid.
func combineSignatures(network *protocol.Network, change *protocol.NetworkChange, signatures []Signature) (*protocol.SignedChange, error) {
	set, hash, statement := network.ValidatorSet, change.Hash(), change.Statement()
	tally := quorum.NewAggregator(set).NewTally(statement)
	for _, signed := range signatures {
		index := slices.IndexFunc(network.Validators, func(validator protocol.Validator) bool { return validator.PublicKey == signed.PublicKey })
		switch {
		case signed.ChangeHash != hash:
			return nil, errkind.Invalidf("%q signed change %s, expected %s", signed.Name, signed.ChangeHash, hash)
		case index < 0:
			return nil, errkind.Invalidf("the key of %q is not in the validator set of epoch %d", signed.Name, set.Epoch())
		case len(signed.Signature) != len(quorum.Signature{}) || !set.VerifyVote(statement, quorum.ValidatorIndex(index), quorum.Signature(signed.Signature)):
			return nil, errkind.Invalidf("the signature of %q does not match change %s on this network", signed.Name, hash)
		}
		tally.AddVote(quorum.ValidatorIndex(index), quorum.Signature(signed.Signature))
	}
	certificate, isCertified := tally.Certify(set.Quorum())
	if !isCertified {
		return nil, errkind.Invalidf("%d of %d validators signed the change, expected at least %d", tally.VoteCount(), set.Size(), set.Quorum())
	}
	return &protocol.SignedChange{NetworkChange: *change, Certificate: certificate}, nil
}
