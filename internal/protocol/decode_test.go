package protocol_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func newWork(bitCount uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), bitCount-1) }

func TestOversizedFieldIsRejectedAtConstantCost(t *testing.T) {
	const fieldBytes = 7_000_000
	network := protocoltest.NewFixture(t, 4).Network
	for name, edit := range map[string]func(*protocol.Payload){
		"work":               func(p *protocol.Payload) { p.Pin.Work = newWork(8 * fieldBytes) },
		"work of 257 bits":   func(p *protocol.Payload) { p.Pin.Work = newWork(257) },
		"signer bitmap":      func(p *protocol.Payload) { p.PinProof.Certificate.Signers = make([]byte, fieldBytes) },
		"headers":            func(p *protocol.Payload) { p.PinProof.Headers = make([]protocol.RawHeader, 2*protocol.MaxProofHeaders) },
		"anchor script":      func(p *protocol.Payload) { p.AnchorClaim.Script = make([]byte, fieldBytes) },
		"empty transactions": func(p *protocol.Payload) { p.Transactions = make([][]byte, network.Limits.TransactionCount+1) },
		"transaction":        func(p *protocol.Payload) { p.Transactions[0] = make([]byte, network.MaxPayloadBytes()) },
	} {
		t.Run(name, func(t *testing.T) {
			payload := newFullPayload(t)
			edit(payload)
			encoding := payload.Seal().Encoding
			require.ErrorIs(t, costtest.Check(t, 0, func() error {
				_, err := network.DecodePayload(encoding)
				return err
			}), errkind.ErrInvalid)
		})
	}
}

func TestPayloadAtEveryLimitDecodes(t *testing.T) {
	network, payload := protocoltest.NewFixture(t, 4).Network, newFullPayload(t)
	payload.Pin.Work = newWork(256)
	payload.PinProof.Certificate.Signers = make([]byte, quorum.MaxValidators/8)
	payload.PinProof.Headers = make([]protocol.RawHeader, protocol.MaxProofHeaders)
	payload.AnchorClaim.Script = make([]byte, protocol.MaxAnchorScriptBytes)
	transaction := make([]byte, network.Limits.TransactionBytes/network.Limits.TransactionCount)
	payload.Transactions = slices.Repeat([][]byte{transaction}, int(network.Limits.TransactionCount))
	payload.RulesVersion, payload.SenderHints = protocol.MinWindowRulesVersion, make([]byte, len(payload.Transactions)*protocol.SenderHintBytes)
	sealed := payload.Seal()
	decoded, err := network.DecodePayload(sealed.Encoding)
	require.NoError(t, err)
	require.Equal(t, sealed.Hash, decoded.Seal().Hash)
}

func TestSenderHintsNeedRulesVersion4AndOneElementForEachTransaction(t *testing.T) {
	payload := newFullPayload(t)
	exactBytes := len(payload.Transactions) * protocol.SenderHintBytes
	for _, test := range []struct {
		rulesVersion  uint32
		byteCount     int
		expectedError string
	}{
		{3, exactBytes, "which rules version 3 lacks"},
		{4, exactBytes - 1, "bytes of sender hints"},
		{4, exactBytes + protocol.SenderHintBytes, "bytes of sender hints"},
		{4, 0, "its canonical encoding omits"},
	} {
		payload.RulesVersion, payload.SenderHints = test.rulesVersion, make([]byte, test.byteCount)
		_, err := protocol.DecodePayload(payload.Seal().Encoding)
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestClaimOfSaturationHasOneEncoding(t *testing.T) {
	payload := newFullPayload(t)
	payload.RulesVersion, payload.IsSaturated = protocol.MinWindowRulesVersion, true
	encoding := payload.Seal().Encoding
	decoded, err := protocol.DecodePayload(encoding)
	require.NoError(t, err)
	require.True(t, decoded.IsSaturated)
	encoding[len(encoding)-1] = 0x80 // The RLP of false.
	_, err = protocol.DecodePayload(encoding)
	require.ErrorContains(t, err, "its canonical encoding omits")
}

func FuzzDecodePayload(f *testing.F) {
	network := protocoltest.NewFixture(f, 4, func(genesis *protocol.Genesis) { genesis.Limits.TransactionCount = 1024 }).Network
	seed := newFullPayload(f).Seal().Encoding
	costtest.AddRLPSeeds(f, seed[1:])
	hinted := newFullPayload(f)
	hinted.RulesVersion, hinted.SenderHints = protocol.MinWindowRulesVersion, make([]byte, len(hinted.Transactions)*protocol.SenderHintBytes)
	f.Add(hinted.Seal().Encoding)
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, encoding := range [][]byte{input, append([]byte{seed[0]}, input...)} {
			var decoded *protocol.SealedPayload
			err := costtest.Check(t, len(encoding), func() (err error) {
				decoded, err = network.DecodePayload(encoding)
				return err
			})
			if err != nil {
				require.ErrorIs(t, err, errkind.ErrInvalid)
				continue
			}
			require.Equal(t, encoding, decoded.Seal().Encoding, "a payload has one encoding")
		}
	})
}

// BenchmarkDecodePayload decodes a block of the mission mix at 7,000 tx/s.
func BenchmarkDecodePayload(b *testing.B) {
	payload := protocoltest.NewFixture(b, 4).Network.GenesisPayload().NewChild(1)
	payload.Transactions = slices.Repeat([][]byte{make([]byte, 900)}, 700)
	encoding := payload.Seal().Encoding
	b.ReportAllocs()
	for b.Loop() {
		_, err := protocol.DecodePayload(encoding)
		require.NoError(b, err)
	}
}
