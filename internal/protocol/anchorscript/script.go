// Package anchorscript encodes anchors: external OP_RETURN outputs that carry a checkpoint with a
// quorum certificate.
package anchorscript

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	scriptFormatVersion = 1

	pushPrefixBytes = 3
	networkTagBytes = 4
	epochBytes      = 4
	heightBytes     = 8
	signatureBytes  = len(quorum.CompressedSignature{})
	// fixedDataBytes is the length of the pushed data without the signer bitmap. With a bitmap of
	// 1 to 128 bytes, OP_PUSHDATA1 is always the minimal push.
	fixedDataBytes = networkTagBytes + 1 + epochBytes + heightBytes + common.HashLength + signatureBytes
)

// Codec encodes and decodes the anchor scripts of one network. Integers are big-endian, and the
// network tag is the start of the genesis hash:
//
//	| OP_RETURN | OP_PUSHDATA1 | data length, 1 | network tag, 4 | version, 1 | epoch, 4 |
//	| local height, 8 | block hash, 32 | signer bitmap, ceil(n/8) | aggregate signature, 48 |
type Codec struct {
	// prefix runs through the epoch, and is the same in every script.
	prefix      []byte
	scriptBytes int
}

// NewCodec returns the codec of network.
func NewCodec(network *protocol.Network) Codec {
	dataBytes := fixedDataBytes + network.ValidatorSet.BitmapBytes()
	prefix := []byte{txscript.OP_RETURN, txscript.OP_PUSHDATA1, byte(dataBytes)}
	prefix = append(prefix, network.GenesisHash[:networkTagBytes]...)
	prefix = append(prefix, scriptFormatVersion)
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(network.ValidatorSet.Epoch()))
	return Codec{prefix: prefix, scriptBytes: pushPrefixBytes + dataBytes}
}

// ScriptBytes returns the length of every anchor script of the network.
func (c Codec) ScriptBytes() int { return c.scriptBytes }

// EncodeScript returns the output script that anchors checkpoint.
func (c Codec) EncodeScript(checkpoint protocol.CertifiedCheckpoint) []byte {
	height := binary.BigEndian.AppendUint64(nil, uint64(checkpoint.Height))
	certificate := checkpoint.Certificate
	return slices.Concat(c.prefix, height, checkpoint.BlockHash[:], certificate.Signers, certificate.Signature[:])
}

// DecodeScript returns the checkpoint in script without verifying its certificate. It returns
// false, without allocating, unless script has the length, network tag, version and epoch of c.
func (c Codec) DecodeScript(script []byte) (protocol.CertifiedCheckpoint, bool) {
	if len(script) != c.scriptBytes || !bytes.HasPrefix(script, c.prefix) {
		return protocol.CertifiedCheckpoint{}, false
	}
	fields := script[len(c.prefix):]
	bitmapOffset, signatureOffset := heightBytes+common.HashLength, len(fields)-signatureBytes
	return protocol.CertifiedCheckpoint{
		Checkpoint: protocol.Checkpoint{
			Height:    protocol.Height(binary.BigEndian.Uint64(fields)),
			BlockHash: common.Hash(fields[heightBytes:bitmapOffset]),
		},
		Certificate: quorum.Certificate{
			Signers:   bytes.Clone(fields[bitmapOffset:signatureOffset]),
			Signature: quorum.CompressedSignature(fields[signatureOffset:]),
		},
	}, true
}

// IsCertified reports whether a quorum signed checkpoint. It costs at most one pairing check.
func IsCertified(network *protocol.Network, checkpoint protocol.CertifiedCheckpoint) bool {
	set := network.ValidatorSet
	return set.VerifyCertificate(checkpoint.Statement(), checkpoint.Certificate, set.Quorum()) == nil
}
