package anchorscript

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestScriptLayoutFor150Validators(t *testing.T) {
	network := protocoltest.NewFixture(t, 150).Network
	checkpoint := protocol.CertifiedCheckpoint{
		Checkpoint:  protocol.Checkpoint{Height: 0x0102, BlockHash: common.Hash{0xaa}},
		Certificate: quorum.Certificate{Signers: slices.Repeat([]byte{0x3f}, 19), Signature: quorum.CompressedSignature{0xbb}},
	}
	versionEpochHeight, err := hex.DecodeString("01" + "00000000" + "0000000000000102")
	require.NoError(t, err)
	data := slices.Concat(network.GenesisHash[:4], versionEpochHeight, checkpoint.BlockHash[:], checkpoint.Certificate.Signers, checkpoint.Certificate.Signature[:])
	require.Len(t, data, 116)
	expected, err := txscript.NewScriptBuilder().AddOp(txscript.OP_RETURN).AddData(data).Script()
	require.NoError(t, err)

	require.Equal(t, expected, NewCodec(network).EncodeScript(checkpoint))
	decoded, isAnchor := NewCodec(network).DecodeScript(expected)
	require.True(t, isAnchor)
	require.Equal(t, checkpoint, decoded.CertifiedCheckpoint)
}

func TestScriptOfEveryEpochAndSetSizeIsDecodedByTheGenesisCodec(t *testing.T) {
	genesis := protocoltest.NewFixture(t, 1)
	next := genesis.EndEpoch(t, 5, protocoltest.DeriveKeys(1, 1)).Network
	for bitmapBytes := 1; bitmapBytes <= maxBitmapBytes; bitmapBytes++ {
		for _, changeHash := range []common.Hash{{}, {0xcc}} {
			expected := Anchor{Epoch: 1}
			expected.Checkpoint = protocol.Checkpoint{Height: 9, BlockHash: common.Hash{0xaa}, ChangeHash: changeHash}
			expected.Certificate.Signers = slices.Repeat([]byte{0x3f}, bitmapBytes)
			script := NewCodec(next).EncodeScript(expected.CertifiedCheckpoint)
			require.LessOrEqual(t, len(script), protocol.MaxAnchorScriptBytes)
			pushes, err := txscript.PushedData(script)
			require.NoError(t, err)
			require.Len(t, pushes, 1)
			decoded, _ := NewCodec(genesis.Network).DecodeScript(script)
			require.Equal(t, expected, decoded)
		}
	}
}

func encodeUnsignedScript(codec Codec) []byte {
	return codec.EncodeScript(protocol.CertifiedCheckpoint{Certificate: quorum.Certificate{Signers: []byte{7}}})
}

func TestDecodeScriptRejectsOtherPrefixOrLength(t *testing.T) {
	codec := NewCodec(protocoltest.NewFixture(t, 4).Network)
	script := encodeUnsignedScript(codec)
	malformed := [][]byte{nil, script[:len(script)-1], append(slices.Clone(script), 0)}
	for offset := range 3 + networkTagBytes + 1 { // through the version
		mutated := slices.Clone(script)
		mutated[offset]++
		malformed = append(malformed, mutated)
	}
	for _, script := range malformed {
		_, isAnchor := codec.DecodeScript(script)
		require.False(t, isAnchor, "%x", script)
	}
}

func FuzzDecodeScript(f *testing.F) {
	network := protocoltest.NewFixture(f, 4).Network
	codec := NewCodec(network)
	f.Add(encodeUnsignedScript(codec))
	f.Fuzz(func(t *testing.T, script []byte) {
		if checkpoint, isAnchor := codec.DecodeScript(script); isAnchor && checkpoint.Epoch == 0 {
			require.Equal(t, script, codec.EncodeScript(checkpoint.CertifiedCheckpoint))
			require.False(t, checkpoint.IsCertifiedBy(network))
		}
	})
}
