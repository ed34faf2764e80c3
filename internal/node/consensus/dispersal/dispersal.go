// Package dispersal splits a payload into Reed-Solomon shards with Merkle proofs. Each shard has one
// relay, which sends it to every validator.
//
// Invariant: a Commitment matches at most one payload. An Assembler encodes what it decoded again
// and compares the root, so shards that are not one codeword are rejected from every subset.
package dispersal

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// shardAlignment is the multiple of bytes that the Leopard codes require of a shard.
	shardAlignment = 64
	// maxGF8Shards bounds the data shards plus the parity shards, rounded up to a power of two, of
	// the faster 8-bit code. With a third or more as data shards, it holds this many shards.
	maxGF8Shards = 192
	// Above minSampleSize validators only a sample relays: a third of them, and at least that many.
	// A message costs much more CPU time than its bytes. See journal/decisions/message-count.md.
	minSampleSize = 48
)

// Commitment identifies a payload and how it travels.
type Commitment struct {
	PayloadBytes uint32
	IsCoded      bool
	// Root is the Merkle root of the shards if IsCoded, and otherwise the SHA-256 of the payload.
	Root Hash
}

// Shard is the part of a coded payload that one validator relays.
type Shard struct {
	Index uint16
	Data  []byte
	// Proof holds the siblings on the path from the leaf to the root.
	Proof []Hash
}

// Codec codes payloads for one validator set. It is safe for concurrent use.
type Codec struct {
	shardCount, dataShardCount int
	// encoder is nil for a single validator, whose only shard is the payload.
	encoder reedsolomon.Encoder
}

// NewCodec returns the codec of set. It needs f+1 shards, or 5 in 12 if that is fewer.
func NewCodec(set *quorum.Set) *Codec {
	shardCount := min(set.Size(), max(set.Size()/3, minSampleSize))
	return newCodec(shardCount, min(set.WeakQuorum(), (shardCount*5+11)/12))
}

// NewVersion1Codec returns the codec to which the headers of release 0.1.0 commit.
func NewVersion1Codec(set *quorum.Set) *Codec { return newCodec(set.Size(), set.WeakQuorum()) }

func newCodec(shardCount, dataShardCount int) *Codec {
	codec := &Codec{shardCount: shardCount, dataShardCount: dataShardCount}
	if shardCount == 1 {
		return codec
	}
	field := reedsolomon.WithLeopardGF(true)
	if shardCount > maxGF8Shards {
		field = reedsolomon.WithLeopardGF16(true)
	}
	var err error
	// The inversion cache would grow with every new subset of shards.
	codec.encoder, err = reedsolomon.New(dataShardCount, shardCount-dataShardCount, field, reedsolomon.WithInversionCache(false))
	if err != nil {
		panic(fmt.Sprintf("create the code for %d shards: %v", shardCount, err))
	}
	return codec
}

// DataShardCount returns the number of shards that rebuild a payload.
func (c *Codec) DataShardCount() int { return c.dataShardCount }

// PrimaryShardCount returns the number of shards that rebuild a payload without their slowest quarter. They have the lowest indexes.
func (c *Codec) PrimaryShardCount() int { return c.dataShardCount * 7 / 5 }

// CommitDirect returns the commitment of a payload that is sent whole.
func CommitDirect(payload []byte) Commitment {
	return Commitment{PayloadBytes: uint32(len(payload)), Root: sha256.Sum256(payload)}
}

// CommitShards returns the commitment and the proofs for the given content of each shard.
func CommitShards(payloadBytes uint32, contents [][]byte) (Commitment, []Shard) {
	tree := buildMerkleTree(contents)
	shards := make([]Shard, len(contents))
	for index, data := range contents {
		shards[index] = Shard{Index: uint16(index), Data: data, Proof: tree.buildProof(index)}
	}
	return Commitment{PayloadBytes: payloadBytes, IsCoded: true, Root: tree.getRoot()}, shards
}

// EncodePayload returns the commitment of payload and its shards by index.
func (c *Codec) EncodePayload(payload []byte) (Commitment, []Shard) {
	return CommitShards(uint32(len(payload)), c.computeCodeword(payload))
}

// VerifyPayload checks that payload is the one of commitment. An error wraps errkind.ErrInvalid.
func (c *Codec) VerifyPayload(commitment Commitment, payload []byte) error {
	if len(payload) != int(commitment.PayloadBytes) {
		return errkind.Invalidf("payload has %d bytes, expected %d", len(payload), commitment.PayloadBytes)
	}
	var root Hash
	if commitment.IsCoded {
		root = buildMerkleTree(c.computeCodeword(payload)).getRoot()
	} else {
		root = CommitDirect(payload).Root
	}
	if root != commitment.Root {
		return errkind.Invalidf("payload has root %x, expected %x", root, commitment.Root)
	}
	return nil
}

// VerifyShard checks that shard belongs to commitment. An error wraps errkind.ErrInvalid.
func (c *Codec) VerifyShard(commitment Commitment, shard Shard) error {
	switch expectedBytes := c.getShardBytes(int(commitment.PayloadBytes)); {
	case !commitment.IsCoded:
		return errkind.Invalidf("shard of a payload that is not coded")
	case int(shard.Index) >= c.shardCount:
		return errkind.Invalidf("shard index is %d, expected less than %d", shard.Index, c.shardCount)
	case len(shard.Data) != expectedBytes:
		return errkind.Invalidf("shard has %d bytes, expected %d", len(shard.Data), expectedBytes)
	case len(shard.Proof) != getTreeDepth(c.shardCount) || computeProofRoot(shard) != commitment.Root:
		return errkind.Invalidf("the proof of shard %d does not lead to root %x", shard.Index, commitment.Root)
	}
	return nil
}

func (c *Codec) getShardBytes(payloadBytes int) int {
	rowBytes := c.dataShardCount * shardAlignment
	return max(1, (payloadBytes+rowBytes-1)/rowBytes) * shardAlignment
}

// computeCodeword returns the zero-padded payload in the data shards, then the parity shards.
func (c *Codec) computeCodeword(payload []byte) [][]byte {
	shardBytes := c.getShardBytes(len(payload))
	buffer := make([]byte, c.shardCount*shardBytes)
	copy(buffer, payload)
	contents := slices.Collect(slices.Chunk(buffer, shardBytes))
	if c.encoder != nil {
		if err := c.encoder.Encode(contents); err != nil {
			panic(fmt.Sprintf("encode %d shards of %d bytes: %v", c.shardCount, shardBytes, err))
		}
	}
	return contents
}

// Assembler collects the shards of one payload.
type Assembler struct {
	codec      *Codec
	commitment Commitment
	contents   [][]byte
	shardCount int
}

// NewAssembler returns an assembler that holds no shard.
func (c *Codec) NewAssembler(commitment Commitment) *Assembler {
	return &Assembler{codec: c, commitment: commitment, contents: make([][]byte, c.shardCount)}
}

// AddShard retains a shard that passed VerifyShard, and reports whether DecodePayload may be called.
func (a *Assembler) AddShard(shard Shard) bool {
	if a.contents[shard.Index] == nil {
		a.contents[shard.Index] = shard.Data
		a.shardCount++
	}
	return a.shardCount >= a.codec.dataShardCount
}

// DecodePayload returns the payload. The error wraps errkind.ErrInvalid if
// the committed shards are not the encoding of any payload.
func (a *Assembler) DecodePayload() ([]byte, error) {
	if encoder := a.codec.encoder; encoder != nil {
		if err := encoder.ReconstructData(a.contents); err != nil {
			panic(fmt.Sprintf("decode from %d shards: %v", a.shardCount, err))
		}
	}
	payload := slices.Concat(a.contents[:a.codec.dataShardCount]...)[:a.commitment.PayloadBytes]
	if err := a.codec.VerifyPayload(a.commitment, payload); err != nil {
		return nil, err
	}
	return payload, nil
}
