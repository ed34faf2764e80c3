// Package anchorscript encodes anchors: external OP_RETURN outputs that carry a checkpoint with a
// quorum certificate.
//
// The anchor of an epoch's last block, its end anchor, also has the hash of the change. So the external chain
// shows that an epoch has ended to anyone who knows only that epoch's validators.
package anchorscript

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	ordinaryVersion, endVersion = 1, 2

	networkTagBytes = 4
	epochBytes      = 4
	heightBytes     = 8
	maxBitmapBytes  = quorum.MaxValidators / 8
	signatureBytes  = len(quorum.CompressedSignature{})
	// fixedDataBytes is the length of the pushed data without the change hash and the signer bitmap.
	fixedDataBytes = networkTagBytes + 1 + epochBytes + heightBytes + common.HashLength + signatureBytes
)

// Anchor is the unverified content of a script.
type Anchor struct {
	// Epoch is that of the signers.
	Epoch quorum.Epoch
	protocol.CertifiedCheckpoint
}

// IsEnd reports whether a is an end anchor.
func (a Anchor) IsEnd() bool { return a.ChangeHash != common.Hash{} }

// IsCertifiedBy reports whether a quorum of epoch signed a, for a block that does not precede that epoch. It
// costs at most one pairing check.
func (a Anchor) IsCertifiedBy(epoch *protocol.Network) bool {
	set := epoch.ValidatorSet
	return a.Epoch == epoch.Epoch() && (a.Epoch == 0 || a.Height >= epoch.GetFirstHeight()) &&
		set.VerifyCertificate(a.Statement(), a.Certificate, set.Quorum()) == nil
}

// ContradictsEnd reports whether the epoch that precedes next cannot contain checkpoint, whatever its block hash.
func ContradictsEnd(checkpoint protocol.Checkpoint, next *protocol.Network) bool {
	last := next.GetParentPayload()
	if checkpoint.Height == last.Height {
		return checkpoint.ChangeHash != last.GetChangeHash()
	}
	return checkpoint.Height > last.Height || checkpoint.ChangeHash != common.Hash{}
}

// Codec encodes the anchors of one epoch, and decodes those of every epoch of its network. Integers are
// big-endian, and the network tag is the start of the genesis hash:
//
//	| OP_RETURN | minimal push prefix, 2 or 3 | network tag, 4 | version, 1 | epoch, 4 | local height, 8 |
//	| block hash, 32 | change hash, 32, in version 2 | signer bitmap, ceil(n/8) | aggregate signature, 48 |
type Codec struct {
	network *protocol.Network
}

// NewCodec returns the codec of network.
func NewCodec(network *protocol.Network) Codec { return Codec{network} }

func appendPushPrefix(script []byte, dataBytes int) []byte {
	if dataBytes <= math.MaxUint8 {
		return append(script, txscript.OP_RETURN, txscript.OP_PUSHDATA1, byte(dataBytes))
	}
	return binary.LittleEndian.AppendUint16(append(script, txscript.OP_RETURN, txscript.OP_PUSHDATA2), uint16(dataBytes))
}

// EncodeScript returns the output script that anchors checkpoint.
func (c Codec) EncodeScript(checkpoint protocol.CertifiedCheckpoint) []byte {
	version := byte(ordinaryVersion)
	if checkpoint.ChangeHash != (common.Hash{}) {
		version = endVersion
	}
	data := slices.Concat(
		c.network.GenesisHash[:networkTagBytes], binary.BigEndian.AppendUint32([]byte{version}, uint32(c.network.Epoch())),
		checkpoint.Statement().Body, checkpoint.Certificate.Signers, checkpoint.Certificate.Signature[:],
	)
	return append(appendPushPrefix(nil, len(data)), data...)
}

// cutPushPrefix returns nil unless script is one OP_RETURN with a minimal push.
func cutPushPrefix(script []byte) []byte {
	var buffer [4]byte
	for _, prefixBytes := range [...]int{3, 4} {
		if len(script) > prefixBytes && bytes.Equal(script[:prefixBytes], appendPushPrefix(buffer[:0], len(script)-prefixBytes)) {
			return script[prefixBytes:]
		}
	}
	return nil
}

// DecodeScript returns false, without allocating, unless script is a well-formed anchor with the network tag of c.
func (c Codec) DecodeScript(script []byte) (Anchor, bool) {
	data := cutPushPrefix(script)
	if len(data) <= fixedDataBytes || !bytes.HasPrefix(data, c.network.GenesisHash[:networkTagBytes]) {
		return Anchor{}, false
	}
	data = data[networkTagBytes:]
	takeBytes := func(count int) (field []byte) {
		field, data = data[:count], data[count:]
		return field
	}
	var anchor Anchor
	version := takeBytes(1)[0]
	anchor.Epoch = quorum.Epoch(binary.BigEndian.Uint32(takeBytes(epochBytes)))
	anchor.Height = protocol.Height(binary.BigEndian.Uint64(takeBytes(heightBytes)))
	anchor.BlockHash = common.Hash(takeBytes(common.HashLength))
	if version == endVersion {
		anchor.ChangeHash = common.Hash(takeBytes(common.HashLength))
	}
	bitmapBytes := len(data) - signatureBytes
	if version != ordinaryVersion && !anchor.IsEnd() || bitmapBytes < 1 || bitmapBytes > maxBitmapBytes {
		return Anchor{}, false
	}
	anchor.Certificate.Signers = bytes.Clone(takeBytes(bitmapBytes))
	anchor.Certificate.Signature = quorum.CompressedSignature(data)
	return anchor, true
}
