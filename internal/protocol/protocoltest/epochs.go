package protocoltest

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

// DeriveKeys returns count keys from firstIndex on. NewFixture uses those from index 0.
func DeriveKeys(firstIndex, count int) (keys []protocol.ValidatorKeys) {
	for index := firstIndex; index < firstIndex+count; index++ {
		keys = append(keys, protocol.DeriveValidatorKeys([32]byte{byte(index), byte(index >> 8)}))
	}
	return keys
}

// SignChange returns a change to the validators with keys, after applying edits, signed by a quorum of f.
func (f *Fixture) SignChange(keys []protocol.ValidatorKeys, edits ...func(*protocol.NetworkChange)) *protocol.SignedChange {
	change := protocol.NetworkChange{Epoch: f.Network.Epoch() + 1, RulesVersion: f.Network.GetRulesVersion(), Limits: f.Network.Limits}
	for index, key := range keys {
		change.Validators = append(change.Validators, protocol.NamedValidator{
			Name: fmt.Sprintf("validator-%d", index), Address: fmt.Sprintf("validator-%d.invalid:1", index), Validator: key.Validator(),
		})
	}
	for _, edit := range edits {
		edit(&change)
	}
	return &protocol.SignedChange{NetworkChange: change, Certificate: f.SignCertificate(change.Statement(), f.Network.ValidatorSet.Quorum())}
}

// SignEnd returns the proof that last, whose block has header, ends the epoch of f. If header is nil, it uses a minimal one.
func (f *Fixture) SignEnd(last *protocol.SealedPayload, header *types.Header) *protocol.EpochEnd {
	if header == nil {
		header = &types.Header{Number: big.NewInt(int64(last.Height)), Difficulty: new(big.Int), MixDigest: last.Hash}
	}
	checkpoint := protocol.Checkpoint{Height: last.Height, BlockHash: header.Hash(), ChangeHash: last.GetChangeHash()}
	return &protocol.EpochEnd{
		Payload: last.Encoding, Header: protocol.MustEncodeRLP(header), Certificate: f.SignCertificate(checkpoint.Statement(), f.Network.ValidatorSet.Quorum()),
	}
}

// EndEpoch returns the epoch of the validators with keys that follows f after lastHeight. The proof is its
// Network.PreviousEnd, which is not appended to Network.Epochs.
func (f *Fixture) EndEpoch(t testing.TB, lastHeight protocol.Height, keys []protocol.ValidatorKeys, edits ...func(*protocol.NetworkChange)) *Fixture {
	t.Helper()
	parent := f.Network.GetParentPayload()
	last := parent.NewLastChild(parent.Timestamp+1, f.SignChange(keys, edits...))
	last.Height = lastHeight
	next, err := f.Network.VerifyEnd(f.SignEnd(last.Seal(), nil))
	require.NoError(t, err)
	return NewEpochFixture(t, next, keys)
}

// NewEpochFixture returns the fixture of network, whose validators have keys.
func NewEpochFixture(t testing.TB, network *protocol.Network, keys []protocol.ValidatorKeys) *Fixture {
	t.Helper()
	fixture := &Fixture{Network: network, Keys: keys}
	for _, key := range keys {
		signer, err := network.ValidatorSet.NewSigner(key.BLS)
		require.NoError(t, err)
		fixture.Signers = append(fixture.Signers, signer)
	}
	return fixture
}
