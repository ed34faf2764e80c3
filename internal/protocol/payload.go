// Package protocol defines what all validators must agree on: the genesis, the payloads that
// consensus orders, and the statements that validators sign.
package protocol

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// payloadFormatVersion is the first byte of an encoded payload.
	payloadFormatVersion = 1

	// MaxProofHeaders bounds PinProof.Headers.
	MaxProofHeaders = 32768
	// MaxAnchorScriptBytes bounds AnchorClaim.Script. It fits an end anchor of quorum.MaxValidators.
	MaxAnchorScriptBytes = 261
	// SenderHintBytes is the length of one element of Payload.SenderHints.
	SenderHintBytes = 96
	// HintBatchLength consecutive non-zero hints form a batch. It bounds the verification for entries that the budget then cuts.
	HintBatchLength = 2048
)

// Height is the height of a local block. The genesis block has height 0.
type Height uint64

// maxHeight keeps sums of heights from overflowing.
const maxHeight Height = 1<<52 - 1

// Timestamp is local block time in milliseconds since the Unix epoch.
type Timestamp uint64

// Seconds returns the time that the EVM sees.
func (t Timestamp) Seconds() uint64 { return uint64(t) / 1000 }

// Pin is the external header from which a local block answers every query.
type Pin struct {
	bitcoin.BlockRef
	// ReorgCount is the number of times that the pin has switched branch.
	ReorgCount uint64
}

// Equal reports whether all fields of p and other are equal.
func (p Pin) Equal(other Pin) bool {
	return p.BlockRef.Equal(other.BlockRef) && p.ReorgCount == other.ReorgCount
}

// PayloadHeader is the part of a payload on which the validity of its child depends.
type PayloadHeader struct {
	RulesVersion       uint32
	Epoch              quorum.Epoch
	NextValidatorsHash common.Hash
	Height             Height
	// ParentHash is the hash of the parent payload; for height 1, the genesis hash.
	ParentHash common.Hash
	Timestamp  Timestamp
	Pin        Pin
	// AcknowledgedHeight is a height that f+1 validators have executed. The blocks above it share the window.
	// It is zero, which the encoding omits, without Rules.HasWindow.
	AcknowledgedHeight Height `rlp:"optional"`
}

// RawHeader is an external header in wire format.
type RawHeader [wire.MaxBlockHeaderPayload]byte

// EncodeHeader returns the wire format of header.
func EncodeHeader(header wire.BlockHeader) RawHeader {
	var buffer bytes.Buffer
	_ = header.Serialize(&buffer) // A bytes.Buffer does not fail.
	return RawHeader(buffer.Bytes())
}

// DecodeHeaders parses each of rawHeaders.
func DecodeHeaders(rawHeaders []RawHeader) []wire.BlockHeader {
	headers := make([]wire.BlockHeader, len(rawHeaders))
	for index := range headers {
		_ = headers[index].Deserialize(bytes.NewReader(rawHeaders[index][:])) // Any 80 bytes parse.
	}
	return headers
}

// PinProof justifies a move of the pin.
type PinProof struct {
	// Slot is the slot that the attestations in Certificate cover.
	Slot        Slot
	Certificate quorum.Certificate
	// Headers runs from the child of the fork point through the new pin to its pin_lag-th descendant.
	Headers []RawHeader
	// OmittedCount is nil unless that chain exceeds MaxProofHeaders. It is then the number of its lowest headers that Headers lacks.
	OmittedCount *uint32 `rlp:"optional"`
}

// CountHeaders returns the length of the chain from the fork point, including the omitted headers.
func (p *PinProof) CountHeaders() uint64 {
	if p.OmittedCount == nil {
		return uint64(len(p.Headers))
	}
	return uint64(len(p.Headers)) + uint64(*p.OmittedCount)
}

// AppendHeader adds header to the end of p.Headers.
func (p *PinProof) AppendHeader(header wire.BlockHeader) {
	p.Headers = append(p.Headers, EncodeHeader(header))
}

// DecodeHeaders returns the parsed p.Headers.
func (p *PinProof) DecodeHeaders() []wire.BlockHeader { return DecodeHeaders(p.Headers) }

// AnchorClaim is a leader's assertion that an external output holds an anchor.
type AnchorClaim struct {
	Outpoint wire.OutPoint
	Script   []byte
}

// Payload is the unit that consensus orders. It is immutable once encoded.
type Payload struct {
	PayloadHeader
	// PinProof is nil when the pin equals the parent's.
	PinProof    *PinProof    `rlp:"nil"`
	AnchorClaim *AnchorClaim `rlp:"nil"`
	// Transactions are signed Ethereum transactions in the EIP-2718 encoding: the tip list, then the turn list.
	Transactions [][]byte

	// The encoding omits the remaining fields after the last one that is set.

	// Change makes the payload the last one of its epoch.
	Change *SignedChange `rlp:"nil,optional"`
	// Acknowledgement proves AcknowledgedHeight with f+1 votes. It is nil if that height is the one that NewChild sets.
	Acknowledgement *CertifiedCheckpoint `rlp:"nil,optional"`
	// TurnCount is the length of the turn list.
	TurnCount uint32 `rlp:"optional"`
	// SenderHints is empty, or has a senderhint.Hint for each transaction, which may be zero. A wrong hint is valid:
	// it only denies WorkRates.HintDiscount to its batch.
	SenderHints []byte `rlp:"optional"`
	// IsSaturated is the leader's claim that it receives transactions faster than it validates them. See BlockMeter.IsFull.
	IsSaturated bool `rlp:"optional"`
}

// CountTipEntries returns the length of the tip list.
func (p *Payload) CountTipEntries() int { return max(len(p.Transactions)-int(p.TurnCount), 0) }

// SetLists replaces the transactions of p, and removes their hints. Without Rules.HasWindow, the turn list becomes the end of the tip list.
func (p *Payload) SetLists(lists TransactionLists) {
	p.Transactions, p.TurnCount, p.SenderHints = slices.Concat(lists[TipList], lists[TurnList]), 0, nil
	if p.RulesVersion >= MinWindowRulesVersion {
		p.TurnCount = uint32(len(lists[TurnList]))
	}
}

// Acknowledge raises the acknowledged height of p to that of certified, if that is a higher ancestor and the rules have a window.
func (p *Payload) Acknowledge(certified CertifiedCheckpoint) {
	if p.RulesVersion >= MinWindowRulesVersion && certified.Height > p.AcknowledgedHeight && certified.Height < p.Height {
		p.AcknowledgedHeight, p.Acknowledgement = certified.Height, &certified
	}
}

// ForkHeight returns the height of the last external block that the pin shares with the parent's
// pin. It is meaningful only for a verified payload.
func (p *Payload) ForkHeight(pinLag uint32) bitcoin.Height {
	if p.PinProof == nil {
		return p.Pin.Height
	}
	return p.Pin.Height + bitcoin.Height(pinLag) - bitcoin.Height(p.PinProof.CountHeaders())
}

// SealedPayload is a payload with its canonical encoding and hash.
type SealedPayload struct {
	Payload
	// Encoding is one format version byte, then the RLP of Payload. It is nil at height 0.
	Encoding []byte
	// Hash is the SHA-256 of Encoding; at height 0, the genesis hash.
	Hash common.Hash
}

// Seal encodes and hashes p.
func (p *Payload) Seal() *SealedPayload {
	encoding := append([]byte{payloadFormatVersion}, MustEncodeRLP(p)...)
	return &SealedPayload{Payload: *p, Encoding: encoding, Hash: sha256.Sum256(encoding)}
}

// MustEncodeRLP encodes a value whose type is known to have an RLP encoding.
func MustEncodeRLP(value any) []byte {
	encoding, err := rlp.EncodeToBytes(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoding
}
