package snapshot

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// Interval divides the height of every snapshot. It counts blocks, because validators must
	// agree on it, and because it is an eighth of the states that a node keeps.
	Interval = 128
	// stateSection follows the sections of the index, which has one for each first byte of an output id.
	stateSection = outputindex.RangeCount

	// maxOfferBytes bounds the RLP of one offer.
	maxOfferBytes = 256
	// maxChunkBytes also bounds a manifest, and so a part to about 100 GB.
	maxChunkBytes = 4 << 20
)

// part names a range of sections that has its own manifest. The first part of the index is downloaded
// while the validators hash the next.
type part uint8

const (
	indexPartCount       = 8
	sectionsPerPart      = stateSection / indexPartCount
	statePart       part = indexPartCount
)

// Kind is the content of a snapshot.
type Kind int

// The values of Kind.
const (
	KindIndex Kind = iota
	KindState
	kindCount
)

func (k Kind) String() string { return [...]string{"index", "state"}[k] }

func (k Kind) getFirstPart() part { return part(k) * statePart }

func (p part) getKind() Kind { return Kind(p / statePart) }

// getSectionRange returns the first section of p, and the one after its last.
func (p part) getSectionRange() (start, end int) {
	start = int(p) * sectionsPerPart
	return start, min(start+sectionsPerPart, stateSection+1)
}

// manifest describes one part of the data after one block. Its RLP is the same on every node.
type manifest struct {
	Height                 protocol.Height
	Part                   part
	BlockHash, PayloadHash common.Hash
	// Sections has the chunks of each section of Part in key order.
	Sections [][]chunkRef
}

// EstimateBytes extrapolates from m to all parts of its kind. Output ids are uniform.
func (m *manifest) EstimateBytes() uint64 {
	if m.Part == statePart {
		return countBytes(m.Sections)
	}
	return indexPartCount * countBytes(m.Sections)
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
	Part         part
	ManifestHash common.Hash
}

// Statement implements quorum.Subject. The domain has the version of the manifest and chunk encodings.
//
//	| height, 8 big-endian | part, 1 | manifest hash, 32 |
func (id snapshotID) Statement() quorum.Statement {
	body := append(binary.BigEndian.AppendUint64(nil, uint64(id.Height)), byte(id.Part))
	return quorum.Statement{Domain: "pinchain/snapshot-2", Body: append(body, id.ManifestHash[:]...)}
}

// offerRequest is a request on p2p.ChannelSnapshotOffer. The reply has an offer for each held snapshot with Part.
// A request on p2p.ChannelSnapshotChunk is the hash of a chunk or of a manifest.
type offerRequest struct {
	Part part
	// Height, unless 0, takes or renews the sender's lease on the snapshot with Part at that height.
	Height protocol.Height
	// ShouldBuild also asks for the manifests of that snapshot, which takes a scan of all its data.
	ShouldBuild bool
}

// offer announces a part that a validator holds. Until its manifest is built it has no hash or signature.
type offer struct {
	ID        snapshotID
	Signature quorum.Signature
}
