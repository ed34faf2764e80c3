package protocol_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestInvalidChangesAreRefused(t *testing.T) {
	fixture, keys := protocoltest.NewFixture(t, 4), protocoltest.DeriveKeys(2, 5)
	require.NoError(t, fixture.Network.VerifyChange(fixture.SignChange(keys)))
	for name, edit := range map[string]func(*protocol.NetworkChange){
		"current epoch":          func(c *protocol.NetworkChange) { c.Epoch = 0 },
		"skipped epoch":          func(c *protocol.NetworkChange) { c.Epoch = 2 },
		"earlier rules":          func(c *protocol.NetworkChange) { c.RulesVersion-- },
		"no validators":          func(c *protocol.NetworkChange) { c.Validators = nil },
		"zero gas":               func(c *protocol.NetworkChange) { c.Limits.Gas = 0 },
		"foreign possession":     func(c *protocol.NetworkChange) { c.Validators[0].PossessionProof = c.Validators[1].PossessionProof },
		"duplicate BLS key":      func(c *protocol.NetworkChange) { c.Validators[0].Member = c.Validators[1].Member },
		"duplicate identity key": func(c *protocol.NetworkChange) { c.Validators[0].IdentityKey = c.Validators[1].IdentityKey },
		"duplicate name":         func(c *protocol.NetworkChange) { c.Validators[0].Name = c.Validators[1].Name },
		"duplicate address":      func(c *protocol.NetworkChange) { c.Validators[0].Address = c.Validators[1].Address },
		"escape in name":         func(c *protocol.NetworkChange) { c.Validators[0].Name = "a\x1b[2K" },
		"address without port":   func(c *protocol.NetworkChange) { c.Validators[0].Address = "host" },
		"address without host":   func(c *protocol.NetworkChange) { c.Validators[0].Address = ":1" },
	} {
		require.ErrorIs(t, fixture.Network.VerifyChange(fixture.SignChange(keys, edit)), errkind.ErrInvalid, name)
	}

	signed := fixture.SignChange(keys)
	signed.Limits.Gas++
	require.ErrorIs(t, fixture.Network.VerifyChange(signed), errkind.ErrInvalid, "edited after signing")
	signed.Certificate = fixture.SignCertificate(signed.Statement(), 2)
	require.ErrorIs(t, fixture.Network.VerifyChange(signed), errkind.ErrInvalid, "q-1 signers")
	require.NoError(t, fixture.Network.VerifyChangeSigners(signed, 2))
}

func TestChangeCannotBeReplayedByTheSameValidators(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	second := first.EndEpoch(t, 10, first.Keys)
	require.ErrorIs(t, second.Network.VerifyChange(first.SignChange(first.Keys)), errkind.ErrInvalid)
	presigned := first.SignChange(first.Keys, func(c *protocol.NetworkChange) { c.Epoch = 2 })
	require.ErrorIs(t, second.Network.VerifyChange(presigned), errkind.ErrInvalid)
}

func TestEpochsSelectSetAndLimitsByHeight(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	second := first.EndEpoch(t, 10, protocoltest.DeriveKeys(2, 7), func(c *protocol.NetworkChange) { c.Limits.Gas, c.RulesVersion = 1<<30, 9 })
	third := second.EndEpoch(t, 11, protocoltest.DeriveKeys(20, 1))
	epochs, errDisk := first.Network.Epochs, errors.New("disk failure")
	require.ErrorIs(t, epochs.Append(third.Network.PreviousEnd, nil), errkind.ErrInvalid)
	require.ErrorIs(t, epochs.Append(second.Network.PreviousEnd, func(*protocol.Network) error { return errDisk }), errDisk)
	require.Len(t, epochs.List(), 1)
	for _, fixture := range []*protocoltest.Fixture{second, third, second} {
		require.NoError(t, epochs.Append(fixture.Network.PreviousEnd, nil))
	}
	require.ErrorIs(t, epochs.Append(first.EndEpoch(t, 12, first.Keys).Network.PreviousEnd, nil), errkind.ErrInvalid, "a second end of epoch 0")

	for height, size := range map[protocol.Height]int{0: 4, 10: 4, 11: 7, 12: 1, 1 << 60: 1} {
		require.Equal(t, size, epochs.GetByHeight(height).ValidatorSet.Size(), "height %d", height)
	}
	require.EqualValues(t, 1<<30, epochs.GetByHeight(11).Limits.Gas)
	_, err := epochs.Get(3)
	require.ErrorIs(t, err, errkind.ErrUnavailable)

	child := second.Network.GetParentPayload().NewChild(0)
	require.Equal(t, []any{quorum.Epoch(1), uint32(9), second.Network.ValidatorSet.Hash()}, []any{child.Epoch, child.RulesVersion, [32]byte(child.NextValidatorsHash)})
	require.Equal(t, first.Network.GenesisPayload(), third.Network.GenesisPayload())
	require.Len(t, third.Network.CopyGenesisEpoch().Epochs.List(), 1)
}

func TestEpochEndBindsPayloadHeaderAndQuorum(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	valid, other := fixture.EndEpoch(t, 10, fixture.Keys).Network, fixture.EndEpoch(t, 10, fixture.Keys[:3]).Network.PreviousEnd
	laterTimestamp, withoutChange := valid.GetParentPayload().Payload, fixture.Network.GenesisPayload().NewChild(1).Seal()
	laterTimestamp.Timestamp++
	for name, edit := range map[string]func(*protocol.EpochEnd){
		"other change":  func(e *protocol.EpochEnd) { e.Payload, e.Header = other.Payload, other.Header },
		"other payload": func(e *protocol.EpochEnd) { e.Payload = laterTimestamp.Seal().Encoding },
		"q-1 signers": func(e *protocol.EpochEnd) {
			e.Certificate = fixture.SignCertificate(valid.ParentCheckpoint.Statement(), 2)
		},
		"payload without change": func(e *protocol.EpochEnd) { *e = *fixture.SignEnd(withoutChange, nil) },
	} {
		end := *valid.PreviousEnd
		edit(&end)
		_, err := fixture.Network.VerifyEnd(&end)
		require.ErrorIs(t, err, errkind.ErrInvalid, name)
	}
}

func TestLargestChangeFitsTheSmallestPayloadLimit(t *testing.T) {
	network := protocoltest.NewFixture(t, 1, func(g *protocol.Genesis) { g.Limits.TransactionCount, g.Limits.TransactionBytes = 1, 128<<10 }).Network
	signed := &protocol.SignedChange{Certificate: quorum.Certificate{Signers: make([]byte, quorum.MaxValidators/8)}}
	for range quorum.MaxValidators {
		signed.Validators = append(signed.Validators, protocol.NamedValidator{Name: strings.Repeat("n", 32), Address: strings.Repeat("a", 208), Validator: network.Validators[0]})
	}
	_, err := network.DecodePayload(network.GenesisPayload().NewLastChild(1, signed).Seal().Encoding)
	require.NoError(t, err)
}

func FuzzVerifyEnd(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	expected := fixture.EndEpoch(f, 10, fixture.Keys).Network
	f.Add(protocol.MustEncodeRLP(expected.PreviousEnd))
	f.Fuzz(func(t *testing.T, encoding []byte) {
		var end protocol.EpochEnd
		if rlp.DecodeBytes(encoding, &end) != nil {
			return
		}
		if next, err := fixture.Network.VerifyEnd(&end); err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
		} else {
			require.Equal(t, expected.GetParentPayload().Hash, next.GetParentPayload().Hash)
		}
	})
}
