package statesync

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// snapshotInterval divides the height of every snapshot. It counts blocks, because validators must
	// agree on it, and because it is an eighth of the states that a node keeps.
	snapshotInterval = 128
	// stateSection follows the sections of the index, which has one for each first byte of an output id.
	stateSection = outputindex.RangeCount

	maxRequestBytes = 32
	maxOffersBytes  = 256 * maxHeldSnapshots
	// maxChunkBytes also bounds a manifest, and so a snapshot to about 100 GB.
	maxChunkBytes = 4 << 20
)

// manifest describes the index and the state after one block. Its RLP is the same on every node.
type manifest struct {
	Height                 protocol.Height
	BlockHash, PayloadHash common.Hash
	// Sections has the chunks of each section in key order.
	Sections [stateSection + 1][]chunkRef
}

type chunkRef struct {
	Hash      common.Hash
	ByteCount uint64
}

func hashChunk(chunk []byte) common.Hash { return sha256.Sum256(chunk) }

func countBytes(sections [][]chunkRef) (byteCount uint64) {
	for _, chunks := range sections {
		for _, chunk := range chunks {
			byteCount += chunk.ByteCount
		}
	}
	return byteCount
}

// snapshotID is what a validator signs once it has built a manifest from its own data.
type snapshotID struct {
	Height       protocol.Height
	ManifestHash common.Hash
}

// Statement implements quorum.Subject. The domain has the version of the manifest and chunk encodings.
//
//	| height, 8 big-endian | manifest hash, 32 |
func (id snapshotID) Statement() quorum.Statement {
	body := binary.BigEndian.AppendUint64(nil, uint64(id.Height))
	return quorum.Statement{Domain: "pinchain/snapshot-1", Body: append(body, id.ManifestHash[:]...)}
}

// offer announces a snapshot that a validator holds. Until its manifest is built it has only a height.
//
// A request on p2p.ChannelSnapshotOffer is the RLP of a height to build, or of 0, and the reply is
// that of all offers. A request on p2p.ChannelSnapshotChunk is the hash of a chunk or of a manifest.
type offer struct {
	ID        snapshotID
	Signature quorum.Signature
}

func decodeMessage[Message any](encoding []byte) (message Message, err error) {
	if err := rlp.DecodeBytes(encoding, &message); err != nil {
		return message, errkind.Invalidf("decode %T: %w", message, err)
	}
	return message, nil
}
